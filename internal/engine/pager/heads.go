package pager

import (
	"context"

	"tidewell/internal/engine/image"
)

// A heap made of aligned chunks keeps a header in the first page of each, its head. V8 visits every head in even its
// smallest collection: 4,000 pages for each gigabyte. Stored side by side, they come in a few reads.
const chunkPages = 64

// appendHeads appends the heads within r.
func appendHeads(heads []pageRange, r pageRange) []pageRange {
	for page := (r.Start + chunkPages - 1) / chunkPages * chunkPages; page < r.End; page += chunkPages {
		heads = append(heads, onePage(page))
	}
	return heads
}

// writeHeads stores the changed heads of a chunked heap ahead of its other pages,
// so that they lie together. It returns their blocks, by page.
func (sp *spacePlan) writeHeads(ctx context.Context, w *image.Writer, src source) (map[uint64]image.BlockID, error) {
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
	return blocks, src.reader.each(ctx, heads, func(page uint64, content []byte) (err error) {
		if !isZero(content) {
			blocks[page], err = src.store(w, page, content)
		}
		return err
	})
}
