package image

import (
	"context"
	"iter"
	"slices"

	"github.com/klauspost/compress/s2"

	"tidewell/internal/pace"
)

// HotPages yields the pages in one half of the hot file, in order, each with its memory's index.
// Each half is cut into pieces of MaxReadPages, and a shorter last one.
func (c *Content) HotPages(later bool) iter.Seq2[int, HotPage] {
	return func(yield func(int, HotPage) bool) {
		for i, m := range c.Memories {
			for _, h := range m.Hot {
				if h.ID != 0 && h.Later == later && !yield(i, h) {
					return
				}
			}
		}
	}
}

// listHotPieces lists the blocks of each piece of the hot file.
func (c *Content) listHotPieces() [][]BlockID {
	var pieces [][]BlockID
	for _, later := range []bool{false, true} {
		var ids []BlockID
		for _, h := range c.HotPages(later) {
			ids = append(ids, h.ID)
		}
		pieces = slices.AppendSeq(pieces, slices.Chunk(ids, MaxReadPages))
	}
	return pieces
}

// ReadHot returns one piece of the hot file; see HotPages. What is damaged there comes from the layers.
func (img *Image) ReadHot(ctx context.Context, class pace.Class, piece int) (Pages, error) {
	ids, start := img.hotPieces[piece], 0
	if piece > 0 {
		start = int(img.placement.hotEnds[piece-1])
	}
	packed, stored, err := img.readBytes(ctx, class, img.hot, start, int(img.placement.hotEnds[piece])-start)
	if err != nil {
		return Pages{}, err
	}
	buf := borrowBuffer(len(ids) * blockBytes)
	blocks := buf.bytes[:0]
	if size, err := s2.DecodedLen(packed); err == nil && size == len(ids)*blockBytes {
		if _, err := s2.Decode(buf.bytes, packed); err == nil {
			blocks = buf.bytes[:size]
		}
	}
	stored.release()
	pages := Pages{Bytes: buf.bytes[:len(ids)*PageSize], buffer: buf} // packed in place
	for i, id := range ids {
		if block := blockAt(blocks, i); intact(id, block) {
			copy(pages.Page(i), block)
		} else if err := img.readPage(ctx, class, id, pages.Page(i)); err != nil {
			pages.Release()
			return Pages{}, err
		}
	}
	return pages, nil
}
