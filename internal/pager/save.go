package pager

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tidewell/internal/image"
	"tidewell/internal/proc"
)

var zeroPage [pageSize]byte

func isZero(page []byte) bool { return bytes.Equal(page, zeroPage[:]) }

// Write stores the image durably in dir, which must be prev's folder.
func (p *Plan) Write(ctx context.Context, dir string, meta []byte, opts image.Options) (image.Ref, error) {
	var base *image.Image
	if p.prev != nil {
		base = p.prev.image
	}
	w, err := image.NewWriter(ctx, dir, base, opts)
	if err != nil {
		return image.Ref{}, err
	}
	defer w.Close()
	if len(p.spaces) > 1 { // forks have most of their pages in common
		w.StoreEqualPagesOnce()
	}
	sources, err := p.openSources()
	for _, src := range sources {
		defer src.reader.file.Close()
	}
	var content image.Content
	if err == nil {
		content, err = p.writePages(ctx, w, sources)
	}
	if err != nil {
		return image.Ref{}, fmt.Errorf("save memory: %w", err)
	}
	w.TakeFrom(findResident(ctx, sources, content.Memories))
	content.Meta = meta
	return w.Commit(content)
}

// source is a frozen memory that is being saved.
type source struct {
	reader *pageReader
	old    *store // may be nil
}

// openSources opens the spaces and then the objects. It returns those that it has opened, even with an error.
func (p *Plan) openSources() (sources []source, err error) {
	for _, sp := range p.spaces {
		file, err := os.Open(proc.Path(sp.pid, "mem"))
		if err != nil {
			return sources, err
		}
		sources = append(sources, source{&pageReader{pid: sp.pid, file: file, forked: slices.ContainsFunc(p.spaces, sp.mayShareWith)}, sp.old})
	}
	for _, path := range p.objects {
		file, err := os.Open(path)
		if err != nil {
			return sources, err
		}
		sources = append(sources, source{reader: &pageReader{file: file}})
	}
	return sources, nil
}

func (p *Plan) writePages(ctx context.Context, w *image.Writer, sources []source) (image.Content, error) {
	l := layout{Version: layoutVersion}
	if p.prev != nil {
		l.Wakes = p.prev.layout.Wakes + 1
	}
	memories := make([]image.Memory, len(p.spaces)+len(p.objects))
	for i, sp := range p.spaces {
		reader := sources[i].reader
		heads, err := sp.writeHeads(ctx, w, reader)
		if err == nil {
			err = writePieces(ctx, w, reader, sp.pieces, &memories[i], func(page uint64, _ []byte) image.BlockID { return heads[page] })
		}
		if err != nil {
			return image.Content{}, fmt.Errorf("process %d: %w", sp.pid, err)
		}
		saved := sp.layout
		saved.FilePages = firstPages(saved.FilePages, maxFilePages)
		l.Spaces = append(l.Spaces, saved)
	}
	for i, path := range p.objects {
		size, err := p.writeObject(ctx, w, &sources[len(p.spaces)+i], &memories[len(p.spaces)+i])
		if err != nil {
			return image.Content{}, fmt.Errorf("shared memory %s: %w", path, err)
		}
		l.ObjectBytes = append(l.ObjectBytes, size)
	}
	p.chooseWorkingSet(sources, memories, l.Spaces)
	encoded, err := cbor.Marshal(l)
	return image.Content{Layout: encoded, Memories: memories}, err
}

func firstPages(ranges []pageRange, most uint64) []pageRange {
	for i, r := range ranges {
		if r.count() > most {
			return append(ranges[:i:i], between(r.Start, r.Start+most))
		}
		most -= r.count()
	}
	return ranges
}

// writePieces adds the pieces to m, reading and storing the changed ones. known,
// if not nil, may recognise a page that was read, and returns its block.
func writePieces(ctx context.Context, w *image.Writer, reader *pageReader, pieces []piece, m *image.Memory,
	known func(page uint64, content []byte) image.BlockID) error {
	rest := pieces
	addUnchangedBefore := func(page uint64) {
		for ; len(rest) > 0 && rest[0].End <= page; rest = rest[1:] {
			if p := rest[0]; p.id != 0 {
				m.Add(p.Start, p.id, uint32(p.count()))
			}
		}
	}
	err := reader.each(ctx, pieces, func(page uint64, content []byte) (err error) {
		addUnchangedBefore(page)
		if isZero(content) {
			return nil
		}
		var id image.BlockID
		if known != nil {
			id = known(page, content)
		}
		if id == 0 {
			id, err = w.Append(content)
		}
		m.Add(page, id, 1)
		return err
	})
	addUnchangedBefore(^uint64(0))
	return err
}

func (p *Plan) writeObject(ctx context.Context, w *image.Writer, src *source, m *image.Memory) (sizeBytes int64, err error) {
	info, err := src.reader.file.Stat()
	if err != nil {
		return 0, err
	}
	old := newStore(&image.Memory{})
	var unchanged func(uint64, []byte) image.BlockID
	if o := p.prev.findObject(info); o != nil {
		o.mu.Lock()
		old = o.clone()
		o.mu.Unlock()
		src.old = old
		unchanged = func(page uint64, content []byte) image.BlockID {
			if e, ok := old.At(page); ok && o.hashes[e.Ordinal].Load() == xxh3.Hash(content) {
				return e.ID
			}
			return 0
		}
	}
	filled, err := filledPages(src.reader.file)
	if err != nil {
		return 0, err
	}
	var plan spacePlan
	addFilledBefore := func(end uint64) {
		for len(filled) > 0 && filled[0].Start < end {
			plan.addChanged(between(filled[0].Start, min(filled[0].End, end)))
			if filled[0].End > end {
				return
			}
			filled = filled[1:]
		}
	}
	for e := range old.pending(allPages) {
		addFilledBefore(e.Page)
		plan.addUnchanged(e)
		// These may have been loaded since the snapshot, but cannot have changed.
		for len(filled) > 0 && filled[0].End <= e.End() {
			filled = filled[1:]
		}
		if len(filled) > 0 {
			filled[0].Start = max(filled[0].Start, e.End())
		}
	}
	addFilledBefore(allPages.End)
	return info.Size(), writePieces(ctx, w, src.reader, plan.pieces, m, unchanged)
}

// findObject returns the object that has that memfd, or nil. p may be nil.
func (p *Pager) findObject(info os.FileInfo) *object {
	if p == nil {
		return nil
	}
	for _, o := range p.objects {
		if own, err := o.file.Stat(); err == nil && os.SameFile(own, info) {
			return o
		}
	}
	return nil
}

// filledPages lists what is not a hole in a file.
func filledPages(f *os.File) ([]pageRange, error) {
	var filled []pageRange
	for end := int64(0); ; {
		start, err := f.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return filled, nil
		} else if err != nil {
			return nil, err
		}
		if end, err = f.Seek(start, unix.SEEK_HOLE); err != nil {
			return nil, err
		}
		filled = append(filled, pagesOf(uint64(start), uint64(end)))
	}
}

func (p *Plan) chooseWorkingSet(sources []source, memories []image.Memory, spaces []spaceLayout) {
	if p.prev == nil {
		guessWorkers(sources, memories, spaces)
		areas := make([][]pageRange, len(spaces))
		for i, sp := range p.spaces {
			if !spaces[i].Breadth.Broad {
				areas[i] = sp.areas
			}
		}
		seedWorkingSet(memories, areas)
	} else {
		lesson := p.prev.lesson()
		for i, src := range sources {
			if src.old != nil {
				memories[i].Hot = lesson.nextWorkingSet(src.old, &memories[i])
			}
		}
		for i, b := range p.prev.broaden(sources[:len(spaces)], memories) {
			spaces[i].Breadth = b
		}
	}
	var ordinary, broad []*image.Memory
	for i := range memories {
		if i < len(spaces) && spaces[i].Breadth.Broad {
			broad = append(broad, &memories[i])
		} else {
			ordinary = append(ordinary, &memories[i])
		}
	}
	capWorkingSet(ordinary, maxHotPages, maxRememberedPages)
	slices.Reverse(broad) // the first worker, which wakes wait for, loses its guesses last
	capWorkingSet(broad, maxBroadPages, maxBroadPages/4)
}
