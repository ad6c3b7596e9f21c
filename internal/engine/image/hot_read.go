package image

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync/atomic"

	"tidewell/internal/pace"
)

// hotReads groups the indexes of the places by the read that brings them, each in the order of its file.
func hotReads(places []hotPlace) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		order := make([]int, 0, len(places))
		for i, at := range places {
			if at.Size > 0 {
				order = append(order, i)
			}
		}
		key := func(i int) uint64 { return uint64(places[i].File)<<32 | uint64(places[i].Offset) }
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(key(a), key(b)) })
		for len(order) > 0 {
			first, n := places[order[0]], 1
			for ; n < len(order); n++ {
				at := places[order[n]]
				if at.File != first.File || at.end()-int(first.Offset) > maxPieceBytes ||
					int(at.Offset)-places[order[n-1]].end() > maxSkippedBytes {
					break
				}
			}
			if !yield(order[:n]) {
				return
			}
			order = order[n:]
		}
	}
}

// stored is what has been read from the hot files, unchecked.
type stored struct {
	records [][]byte // for each place that was asked for; nil for nowhere, and short if the file would not give it
	buffers []*buffer
}

func (s stored) release() {
	for _, b := range s.buffers {
		b.release()
	}
}

func (img *Image) readRecords(ctx context.Context, class pace.Class, places []hotPlace) (stored, error) {
	s := stored{records: make([][]byte, len(places))}
	for together := range hotReads(places) {
		first, last := places[together[0]], places[together[len(together)-1]]
		start := int(first.Offset)
		read, buf, err := img.readBytes(ctx, class, img.hot.files[first.File], start, last.end()-start)
		if err != nil {
			s.release()
			return stored{}, err
		}
		s.buffers = append(s.buffers, buf)
		for _, i := range together {
			s.records[i] = recordIn(read, int(places[i].Offset)-start, int(places[i].Size))
		}
	}
	return s, nil
}

// unpackRecords fills the pages of those blocks that have a record. It returns the indexes of the damaged ones.
func (img *Image) unpackRecords(ids []BlockID, records [][]byte, into Pages) (damaged []int) {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	for i, record := range records {
		if record != nil && !p.unpack(into.Page(i), ids[i], record) {
			damaged = append(damaged, i)
			img.hot.damaged.Store(true)
		}
	}
	return damaged
}

// Piece is a piece of the working set that has been read. It takes less than half the memory of its pages.
type Piece struct {
	stored
	image *Image
	ids   []BlockID
	class pace.Class
}

// ReadHot reads one piece of the working set; see HotPages. Release it afterwards.
func (img *Image) ReadHot(ctx context.Context, class pace.Class, index int) (piece Piece, err error) {
	piece = Piece{image: img, ids: img.hot.pieces[index], class: class}
	if img.hot.places == nil {
		piece.stored, err = img.readS2(ctx, class, index)
	} else {
		piece.stored, err = img.readRecords(ctx, class, img.hot.places[index])
	}
	return piece, err
}

// FitOneRead returns how many of those pieces, from the first on, are worth reading together.
// A piece that packs well would make a small read, and a capped disk runs out of requests.
func (img *Image) FitOneRead(indexes []int) (count int) {
	if img.hot.places == nil {
		return 1
	}
	for bytes := 0; count < len(indexes); count++ {
		for _, at := range img.hot.places[indexes[count]] {
			bytes += int(at.Size)
		}
		if bytes > maxPieceBytes {
			break
		}
	}
	return max(count, 1)
}

// ReadHotTogether is ReadHot for as many pieces as FitOneRead allows. Release each.
func (img *Image) ReadHotTogether(ctx context.Context, class pace.Class, indexes []int) (pieces []Piece, _ error) {
	if len(indexes) == 1 {
		piece, err := img.ReadHot(ctx, class, indexes[0])
		return []Piece{piece}, err
	}
	var places []hotPlace
	for _, index := range indexes {
		places = append(places, img.hot.places[index]...)
	}
	all, err := img.readRecords(ctx, class, places)
	if err != nil {
		return nil, err
	}
	var released atomic.Int32
	share := []*buffer{{giveBack: func(*buffer) {
		if int(released.Add(1)) == len(indexes) {
			all.release()
		}
	}}}
	rest := all.records
	for _, index := range indexes {
		ids := img.hot.pieces[index]
		pieces, rest = append(pieces, Piece{stored{rest[:len(ids)], share}, img, ids, class}), rest[len(ids):]
	}
	return pieces, nil
}

// Release gives the piece's buffers back.
func (p Piece) Release() { p.release() }

// Unpack returns the pages. What is damaged comes from the layers or another copy.
func (p Piece) Unpack(ctx context.Context) (pages Pages, err error) {
	pages.reserve(len(p.ids))
	for _, i := range p.image.unpackRecords(p.ids, p.records, pages) {
		if err := p.image.readPage(ctx, p.class, p.ids[i], pages.Page(i)); err != nil {
			pages.Release()
			return Pages{}, err
		}
	}
	p.image.given.note(p.ids, pages.Bytes)
	return pages, nil
}

// readUnlayered fills the pages of those blocks that lie in no layer.
func (img *Image) readUnlayered(ctx context.Context, class pace.Class, ids []BlockID, into *Pages) error {
	places := img.hot.placesOf(ids)
	for i, id := range ids {
		if _, inLayer := img.placement.locate(id); inLayer {
			places[i] = hotPlace{}
		} else if places[i].Size == 0 {
			return errInNoFile(id)
		}
	}
	read, err := img.readRecords(ctx, class, places)
	if err != nil {
		return err
	}
	defer read.release()
	into.reserve(len(ids))
	for _, i := range img.unpackRecords(ids, read.records, *into) {
		block, err := img.fetch(ctx, ids[i], img.hot.files[places[i].File])
		if err != nil {
			return err
		}
		copy(into.Page(i), block)
	}
	return nil
}
