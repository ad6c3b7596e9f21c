package pager

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/image"
)

func (p *Plan) writeObject(ctx context.Context, w *image.Writer, src *source, m *image.Memory) (sizeBytes int64, err error) {
	file, done := src.reader.open()
	if file == nil {
		return 0, nil
	}
	defer done()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	old := newStore(&image.Memory{})
	if o := p.prev.findObject(info); o != nil {
		o.mu.Lock()
		old = o.clone()
		o.mu.Unlock()
		src.old = old
	}
	filled, err := filledPages(file)
	if done(); err != nil {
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
	image.ProgressOf(ctx).Expect(plan.changedPages())
	pieces, err := src.sift(ctx, w, plan.pieces)
	if err != nil {
		return 0, err
	}
	return info.Size(), writePieces(ctx, w, *src, pieces, m, nil)
}

// findObject returns the object that has that memfd, or nil. p may be nil.
func (p *Pager) findObject(info os.FileInfo) *object {
	if p == nil {
		return nil
	}
	for _, o := range p.objects {
		if os.SameFile(o.info, info) {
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
