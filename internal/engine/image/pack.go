package image

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/pace"
)

const compressors = 4

func (w *Writer) writeHot(name string, pieces [][]BlockID) error {
	if err := w.offerBaseHot(pieces); err != nil {
		return err
	}
	f, err := w.out.create(name)
	if err != nil {
		return err
	}
	var end uint64
	var group errgroup.Group
	group.SetLimit(compressors)
	written := make(chan struct{}) // closed once the pieces so far are
	close(written)
	for _, ids := range pieces {
		turn, done := written, make(chan struct{})
		written = done
		group.Go(func() error {
			defer close(done)
			buf := borrowBuffer(maxPieceBytes)
			defer buf.release()
			piece, err := w.packPiece(ids, buf)
			<-turn
			f.write(piece)
			end += uint64(len(piece))
			w.out.placement.hotEnds = append(w.out.placement.hotEnds, end)
			return err
		})
	}
	err = group.Wait()
	f.flush()
	return err
}

func (w *Writer) packPiece(ids []BlockID, packed *buffer) ([]byte, error) {
	plain := borrowBuffer(maxPieceBytes)
	defer plain.release()
	if err := w.gather(ids, func(i int) []byte { return plain.bytes[i*blockBytes:][:PageSize] }); err != nil {
		return nil, err
	}
	for i, id := range ids {
		block := plain.bytes[i*blockBytes:][:blockBytes]
		*(*[8]byte)(block[PageSize:]) = checksum(id, block[:PageSize])
	}
	return s2.Encode(packed.bytes, plain.bytes[:len(ids)*blockBytes]), nil
}

// gather fills each block's page from the cheapest place that has it.
func (w *Writer) gather(ids []BlockID, page func(i int) []byte) error {
	var sourced []BlockID
	var into [][]byte
	for i, id := range ids {
		if w.sourceHas(id) {
			sourced, into = append(sourced, id), append(into, page(i))
		} else if content, ok := w.offered[id]; ok {
			copy(page(i), content)
		} else if w.base == nil {
			return fmt.Errorf("block %x of the working set was not offered", id)
		} else if err := w.base.readPage(w.out.ctx, pace.Background, id, page(i)); err != nil {
			return err
		}
	}
	if len(sourced) == 0 {
		return nil
	}
	return w.readSource(sourced, into)
}

// readSource fails if a block that stands for several pages is no longer what was appended. The kernel
// may drop a page that a frozen process has freed lazily, and its zeros must not replace the others.
func (w *Writer) readSource(ids []BlockID, into [][]byte) error {
	filled := 0
	err := w.source.Read(ids, func(content []byte) {
		copy(into[filled], content)
		filled++
	})
	for i, id := range ids {
		if err == nil && w.shared[id] && w.byContent[digest(into[i])] != id {
			return fmt.Errorf("block %x changed while it was being saved", id)
		}
	}
	return err
}

// offerBaseHot takes what is still wanted from the base's hot file, in large reads.
func (w *Writer) offerBaseHot(pieces [][]BlockID) error {
	if w.base == nil {
		return nil
	}
	wanted := map[BlockID]bool{}
	for _, id := range slices.Concat(pieces...) {
		if w.offered[id] == nil && !w.sourceHas(id) {
			wanted[id] = true
		}
	}
	for piece, ids := range w.base.hotPieces {
		if !slices.ContainsFunc(ids, func(id BlockID) bool { return wanted[id] }) {
			continue
		}
		pages, err := w.base.ReadHot(w.out.ctx, pace.Background, piece)
		if err != nil {
			return err
		}
		for i, id := range ids {
			if wanted[id] {
				w.Offer(id, pages.Page(i))
			}
		}
		pages.Release()
	}
	return nil
}
