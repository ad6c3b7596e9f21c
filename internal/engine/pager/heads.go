package pager

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/engine/image"
	"tidewell/internal/pace"
)

// A heap made of aligned chunks keeps a header in the first page of each, its head. V8 visits every
// head in even its smallest collection: 4,000 faults in a row for each gigabyte, on one request in
// dozens. That is too rare for the working set, but easy to tell from chance when it begins.
const (
	chunkPages = 64
	// headStreak is by how many the faults on heads must outnumber the others.
	headStreak = 6
)

// countHead reports whether this miss shows that all the store's heads are being visited. It says so once.
func (s *store) countHead(page uint64) bool {
	// A scan also misses on one head after another, since the pages between are read around its faults.
	if e, _ := s.At(page); page%chunkPages != 0 || e.Ordinal > 0 && s.settled.has(e.Ordinal-1) {
		if streak := s.heads.Load(); streak > 0 && streak < headStreak {
			s.heads.CompareAndSwap(streak, streak-1)
		}
		return false
	}
	return s.heads.Add(1) == headStreak
}

// inHeadWalk reports whether the page is among those that loadHeads brings.
func (at place) inHeadWalk() bool {
	return at.object == nil && at.page%chunkPages == 0 && at.store.heads.Load() >= headStreak
}

// appendHeads appends the heads within r.
func appendHeads(heads []pageRange, r pageRange) []pageRange {
	for page := (r.Start + chunkPages - 1) / chunkPages * chunkPages; page < r.End; page += chunkPages {
		heads = append(heads, onePage(page))
	}
	return heads
}

// loadHeads loads the pending heads of private memory. What cannot be read stays pending.
func (s *space) loadHeads() {
	var heads []pageRange
	for _, e := range s.private.Extents {
		heads = appendHeads(heads, between(e.Page, e.End()))
	}
	var group errgroup.Group
	group.SetLimit(loadReaders)
	for some := range slices.Chunk(heads, image.MaxReadPages) {
		group.Go(func() error {
			b, err := s.pager.readBatch(s.pager.ctx, pace.WorkingSet, s.private, some)
			if err != nil || len(b.ranges) == 0 {
				return err
			}
			return s.installBatch(s.pager.ctx, nil, b)
		})
	}
	_ = group.Wait()
}

// writeHeads stores the changed heads of a chunked heap ahead of its other pages,
// so that they lie together. It returns their blocks, by page.
func (sp *spacePlan) writeHeads(ctx context.Context, w *image.Writer, reader *pageReader) (map[uint64]image.BlockID, error) {
	if len(sp.layout.Gaps) < chunkPages { // only such a heap has this many mappings
		return nil, nil
	}
	var heads []piece
	var ranges []pageRange
	for _, p := range sp.pieces {
		if p.id == 0 && !p.mayBeCut {
			ranges = appendHeads(ranges, p.pageRange)
		}
	}
	for _, r := range ranges {
		heads = append(heads, piece{pageRange: r})
	}
	blocks := map[uint64]image.BlockID{}
	return blocks, reader.each(ctx, heads, func(page uint64, content []byte) (err error) {
		if !isZero(content) {
			blocks[page], err = w.Append(content)
		}
		return err
	})
}
