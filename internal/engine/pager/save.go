package pager

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/proc"
)

var zeroPage [pageSize]byte

func isZero(page []byte) bool { return bytes.Equal(page, zeroPage[:]) }

// ErrOverLimit means that a tree has outgrown its memory limit, which does not see the pages that have not come in.
var ErrOverLimit = errors.New("it has more memory than its limit")

// Write stores the image durably in dir, which must be prev's folder. memoryBytes is the tree's limit, or 0 if that is ample.
func (p *Plan) Write(ctx context.Context, dir string, meta []byte, memoryBytes int64, opts image.Options) (image.Ref, error) {
	w, err := p.newWriter(ctx, dir, opts)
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
	// An image also has pages that the limit did not count or would have taken back: those of programs, and lazily freed ones that forks share.
	if p.prev != nil && memoryBytes > 0 && content.Bytes() > memoryBytes+memoryBytes/8 {
		return image.Ref{}, ErrOverLimit
	}
	w.TakeFrom(findResident(ctx, sources, content.Memories))
	content.Meta = meta
	return w.Commit(content)
}

func (p *Plan) newWriter(ctx context.Context, dir string, opts image.Options) (*image.Writer, error) {
	var base *image.Image
	if p.prev != nil {
		base = p.prev.image
	}
	return image.NewWriter(ctx, dir, base, opts)
}

// source is a frozen memory that is being saved.
type source struct {
	reader *pageReader
	old    *store    // may be nil
	shown  []mapping // where it has the pages of old
	// rewritten gets the pages that were written to and are as before. It is nil for an object, whose writes are not noted.
	rewritten map[uint64]bool
	census    *census       // nil unless its working set is to be guessed
	search    *search       // nil unless it has a precedent
	drafted   *image.Memory // may be nil
}

// store returns the block of a page that may have changed. One that was in the working set is likely to stay in it, and to change again.
func (src source) store(w *image.Writer, page uint64, content []byte) (id image.BlockID, _ error) {
	defer func() { w.NoteStored(id, content) }()
	if src.old != nil {
		if e, stored := src.old.At(page); stored && w.Unchanged(e.ID, content) {
			if src.rewritten != nil {
				src.rewritten[page] = true
			}
			return e.ID, nil
		}
		if _, listed := slices.BinarySearchFunc(src.old.Hot, page, func(h image.HotPage, page uint64) int { return cmp.Compare(h.Page, page) }); listed {
			return w.AppendHot(content), nil
		}
	}
	return w.Append(content)
}

// openSources opens the spaces and then the objects. It returns those that it has opened, even with an error.
func (p *Plan) openSources() (sources []source, err error) {
	for i, sp := range p.spaces {
		file, err := os.Open(proc.Path(sp.pid, "mem"))
		if err != nil {
			return sources, err
		}
		sources = append(sources, source{&pageReader{pid: sp.pid, file: file, forked: slices.ContainsFunc(p.spaces, sp.mayShareWith)}, sp.old, sp.shown, map[uint64]bool{}, sp.census, p.Precedent.searchIn(i, len(p.spaces)), nil})
	}
	for _, path := range p.objects {
		file, err := os.Open(path)
		if err != nil {
			return sources, err
		}
		sources = append(sources, source{reader: &pageReader{file: file}, shown: unmoved})
	}
	return sources, nil
}

func (p *Plan) writePages(ctx context.Context, w *image.Writer, sources []source) (image.Content, error) {
	l := layout{Version: layoutVersion}
	if p.showDraft(w, sources); p.prev != nil && !p.isOfRunning {
		p.prev.passOn(&l, p.AfterNoise)
		defer p.prev.recordHeirs(sources)
	}
	memories := make([]image.Memory, len(p.spaces)+len(p.objects))
	for i, sp := range p.spaces {
		var heads map[uint64]image.BlockID
		var err error
		if sp.pieces, err = sources[i].sift(ctx, w, sp.pieces); err == nil {
			w.GatherSkeleton(sp.changedPages() > image.LargePages)
			heads, err = sp.writeHeads(ctx, w, sources[i])
		}
		if err == nil {
			err = writePieces(ctx, w, sources[i], sp.pieces, &memories[i], heads)
		}
		if err != nil {
			return image.Content{}, fmt.Errorf("process %d: %w", sp.pid, err)
		}
		saved := sp.layout
		saved.FilePages = firstPages(saved.FilePages, maxFilePages)
		if l.Spaces = append(l.Spaces, saved); len(saved.Patches) > 0 {
			l.Version = patchedVersion
		}
	}
	w.GatherSkeleton(false)
	for i, path := range p.objects {
		size, err := p.writeObject(ctx, w, &sources[len(p.spaces)+i], &memories[len(p.spaces)+i])
		if err != nil {
			return image.Content{}, fmt.Errorf("shared memory %s: %w", path, err)
		}
		l.ObjectBytes = append(l.ObjectBytes, size)
	}
	if !p.isOfRunning {
		p.chooseWorkingSet(sources, memories, l.Spaces)
	}
	encoded, err := cbor.Marshal(l)
	return image.Content{Layout: encoded, Memories: memories}, err
}

func (sp *spacePlan) changedPages() (pages uint64) {
	for _, p := range sp.pieces {
		if p.id == 0 {
			pages += p.count()
		}
	}
	return pages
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

// writePieces adds the pieces to m, reading and storing the changed ones unless they are among those written.
func writePieces(ctx context.Context, w *image.Writer, src source, pieces []piece, m *image.Memory, written map[uint64]image.BlockID) error {
	rest, progress := pieces, image.ProgressOf(ctx)
	addUnchangedBefore := func(page uint64) {
		for ; len(rest) > 0 && rest[0].End <= page; rest = rest[1:] {
			if p := rest[0]; p.id != 0 {
				m.Add(p.Start, p.id, uint32(p.count()))
			}
		}
	}
	err := src.reader.each(ctx, pieces, func(page uint64, content []byte) (err error) {
		progress.Did(1)
		addUnchangedBefore(page)
		if isZero(content) {
			return nil
		}
		src.census.note(page, content)
		src.search.note(page, content)
		id := written[page]
		if id == 0 {
			id, err = src.store(w, page, content)
		}
		m.Add(page, id, 1)
		return err
	})
	addUnchangedBefore(^uint64(0))
	return err
}
