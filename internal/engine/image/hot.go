package image

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"tidewell/internal/pace"
)

// hotPlacement says where one copy of an image keeps its working set.
type hotPlacement struct {
	hotFiles  []hotFile  // the base, and the delta if there is one
	hotPlaces []hotPlace // of each block of each piece
	s2Ends    []uint64   // in place of both, in older images: see hot_s2.go
}

type hotFile struct {
	Name, Bytes uint64
	Waste       uint64 // see keepBase
}

// hotPlace is where a record lies. The zero hotPlace is nowhere.
type hotPlace struct {
	Offset     uint32
	Size, File uint16
}

func (f hotFile) fileName() string { return formatName(f.Name) + hotSuffix }

func (p hotPlace) end() int { return int(p.Offset) + int(p.Size) }

func (p *hotPlacement) check() error {
	if len(p.hotFiles) > 2 || slices.ContainsFunc(p.hotFiles, func(f hotFile) bool { return f.Bytes > math.MaxUint32 }) {
		return errors.New("hot files are too many or too large")
	}
	for _, at := range p.hotPlaces {
		if int(at.File) >= len(p.hotFiles) || at.Size == 0 || at.Size > blockBytes || uint64(at.end()) > p.hotFiles[at.File].Bytes {
			return errors.New("a block lies outside its hot file")
		}
	}
	return p.checkS2()
}

// hotSet is the working set of an open image.
type hotSet struct {
	files   []*os.File
	pieces  [][]BlockID
	places  [][]hotPlace // of the pieces' blocks; nil in older images
	damaged atomic.Bool  // a record was unsound, so the next save must not keep the files

	indexOnce sync.Once
	first     map[BlockID]hotPlace
	others    map[BlockID][]hotPlace // of blocks that several pages share
}

func (img *Image) openHot() error {
	h, p := &img.hot, &img.placement
	h.pieces = img.listHotPieces()
	if h.places = cutLike(h.pieces, p.hotPlaces); len(h.places)+len(p.s2Ends) != len(h.pieces) {
		return errors.New("the hot files do not match the working set")
	}
	for _, file := range p.hotFilesOf(img.ref.Name) {
		f, err := openPadded(img.folder.path(file.fileName()), int(file.Bytes))
		if err != nil {
			return err
		}
		h.files = append(h.files, f)
	}
	return nil
}

// cutLike divides the places among the pieces, as far as they last.
func cutLike(pieces [][]BlockID, places []hotPlace) (cut [][]hotPlace) {
	for _, ids := range pieces {
		if len(places) < len(ids) {
			break
		}
		cut, places = append(cut, places[:len(ids)]), places[len(ids):]
	}
	return cut
}

// placed returns the blocks that have records.
func (h *hotSet) placed() []BlockID { return slices.Concat(h.pieces[:len(h.places)]...) }

func (h *hotSet) index() {
	h.first, h.others = make(map[BlockID]hotPlace, len(h.places)*MaxReadPages), map[BlockID][]hotPlace{}
	for piece, places := range h.places {
		for i, id := range h.pieces[piece] {
			if _, seen := h.first[id]; seen {
				h.others[id] = append(h.others[id], places[i])
			} else {
				h.first[id] = places[i]
			}
		}
	}
}

func (h *hotSet) has(id BlockID) bool {
	h.indexOnce.Do(h.index)
	return h.first[id].Size > 0
}

// placesOf returns a place for each block, or nowhere. Of several it takes the one nearest to the last in the base.
func (h *hotSet) placesOf(ids []BlockID) []hotPlace {
	h.indexOnce.Do(h.index)
	places, last := make([]hotPlace, len(ids)), 0
	distance := func(p hotPlace) int { return int(p.File)<<32 + max(int(p.Offset)-last, last-int(p.Offset)) }
	for i, id := range ids {
		at := h.first[id]
		for _, other := range h.others[id] {
			if distance(other) < distance(at) {
				at = other
			}
		}
		if places[i] = at; at.Size > 0 && at.File == 0 {
			last = at.end()
		}
	}
	return places
}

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
					int(at.Offset)-places[order[n-1]].end() > maxSkippedBlocks*blockBytes {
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

// eachRecord passes use what lies at each place, unchecked. It is nil if the file would not give it.
func (img *Image) eachRecord(ctx context.Context, class pace.Class, places []hotPlace, use func(i int, record []byte)) error {
	for together := range hotReads(places) {
		first, last := places[together[0]], places[together[len(together)-1]]
		start := int(first.Offset)
		read, buf, err := img.readBytes(ctx, class, img.hot.files[first.File], start, last.end()-start)
		if err != nil {
			return err
		}
		for _, i := range together {
			var record []byte
			if at := places[i]; at.end()-start <= len(read) {
				record = read[int(at.Offset)-start:][:at.Size]
			}
			use(i, record)
		}
		buf.release()
	}
	return nil
}

// unpackRecords fills the pages of those blocks that have a place. It returns the indexes of the damaged ones.
func (img *Image) unpackRecords(ctx context.Context, class pace.Class, ids []BlockID, places []hotPlace, into *Pages) (damaged []int, err error) {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	err = img.eachRecord(ctx, class, places, func(i int, record []byte) {
		if into.reserve(len(ids)); !p.unpack(into.Page(i), ids[i], record) {
			damaged = append(damaged, i)
			img.hot.damaged.Store(true)
		}
	})
	return damaged, err
}

// ReadHot returns one piece of the working set; see HotPages. What is damaged there comes from the layers or another copy.
func (img *Image) ReadHot(ctx context.Context, class pace.Class, piece int) (pages Pages, err error) {
	ids := img.hot.pieces[piece]
	var damaged []int
	if img.hot.places == nil {
		damaged, err = img.unpackS2(ctx, class, piece, &pages)
	} else {
		damaged, err = img.unpackRecords(ctx, class, ids, img.hot.places[piece], &pages)
	}
	for _, i := range damaged {
		if err == nil {
			err = img.readPage(ctx, class, ids[i], pages.Page(i))
		}
	}
	if err != nil {
		pages.Release()
		return Pages{}, err
	}
	return pages, nil
}

// readUnlayered fills the pages of those blocks that lie in no layer.
func (img *Image) readUnlayered(ctx context.Context, class pace.Class, ids []BlockID, into *Pages) error {
	places := img.hot.placesOf(ids)
	for i, id := range ids {
		if _, inLayer := img.placement.locate(id); inLayer {
			places[i] = hotPlace{}
		} else if places[i].Size == 0 {
			return fmt.Errorf("%w: block %x is in no file", ErrUnusable, id)
		}
	}
	damaged, err := img.unpackRecords(ctx, class, ids, places, into)
	for _, i := range damaged {
		if err == nil {
			var block []byte
			block, err = img.fetch(ctx, ids[i], img.hot.files[places[i].File])
			copy(into.Page(i), block)
		}
	}
	return err
}
