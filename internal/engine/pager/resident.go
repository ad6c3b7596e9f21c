package pager

import (
	"context"

	"tidewell/internal/engine/image"
)

// resident is the part of the next working set that the frozen tree has in memory. It implements image.Source.
type resident struct {
	ctx   context.Context
	pages map[image.BlockID]residentPage
}

type residentPage struct {
	reader *pageReader
	page   uint64
}

func findResident(ctx context.Context, sources []source, memories []image.Memory) resident {
	r := resident{ctx, map[image.BlockID]residentPage{}}
	for i, src := range sources {
		for _, h := range memories[i].Hot {
			if h.ID != 0 && !src.onlyInImage(h) {
				r.pages[h.ID] = residentPage{src.reader, h.Page}
			}
		}
	}
	return r
}

func (src source) onlyInImage(h image.HotPage) bool {
	for m := range mappingsFrom(src.shown, onePage(h.Page)) {
		if src.old != nil {
			e, pending := src.old.firstPending(onePage(m.toStore(h.Page)))
			return pending && e.ID == h.ID
		}
	}
	return false
}

func (r resident) Has(id image.BlockID) bool { return r.pages[id].reader != nil }

func (r resident) Read(ids []image.BlockID, use func(page []byte)) error {
	for len(ids) > 0 {
		reader := r.pages[ids[0]].reader
		var pieces []piece
		for ; len(ids) > 0 && r.pages[ids[0]].reader == reader; ids = ids[1:] {
			if page, last := r.pages[ids[0]].page, len(pieces)-1; last >= 0 && pieces[last].End == page {
				pieces[last].End++
			} else {
				pieces = append(pieces, piece{pageRange: onePage(page)})
			}
		}
		err := reader.each(r.ctx, pieces, func(_ uint64, content []byte) error {
			use(content)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
