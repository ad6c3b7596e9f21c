package image

import (
	"context"
	"fmt"
	"iter"
)

// hotPart is a wanted page whose block lies only in a hot file.
type hotPart struct {
	page   uint64
	id     BlockID
	target int
	hotPlace
}

// planHot finds the parts' places, and yields their reads in the order of the files.
func (img *Image) planHot(parts []hotPart) iter.Seq2[*loadPiece, error] {
	return func(yield func(*loadPiece, error) bool) {
		if len(parts) == 0 {
			return
		}
		ids := make([]BlockID, len(parts))
		for i, part := range parts {
			ids[i] = part.id
		}
		places := img.hot.placesOf(ids)
		for i, at := range places {
			if parts[i].hotPlace = at; at.Size == 0 {
				yield(nil, errInNoFile(ids[i]))
				return
			}
		}
		for together := range hotReads(places) {
			first, last := places[together[0]], places[together[len(together)-1]]
			piece := &loadPiece{file: img.hot.files[first.File], start: int(first.Offset), end: last.end(), hot: make([]hotPart, len(together))}
			for n, i := range together {
				piece.hot[n] = parts[i]
			}
			if !yield(piece, nil) {
				return
			}
		}
	}
}

func errInNoFile(id BlockID) error { return fmt.Errorf("%w: block %x is in no file", ErrUnusable, id) }

func (img *Image) putHot(ctx context.Context, p *packer, scratch []byte, piece *loadPiece, put Put) error {
	content := scratch[:0]
	for i, part := range piece.hot {
		content = content[:len(content)+PageSize]
		page := content[len(content)-PageSize:]
		if !p.unpack(page, part.id, recordIn(piece.read, int(part.Offset)-piece.start, int(part.Size))) {
			img.hot.damaged.Store(true)
			block, err := img.fetch(ctx, part.id, piece.file)
			if err != nil {
				return err
			}
			copy(page, block)
		}
		img.given.noteRun(part.id, page)
		if rest := piece.hot[i+1:]; len(rest) > 0 && rest[0].target == part.target && rest[0].page == part.page+1 && len(content) < putPages*PageSize {
			continue
		}
		if err := put(part.target, part.page+1-uint64(len(content)/PageSize), content); err != nil {
			return err
		}
		content = content[:0]
	}
	return nil
}
