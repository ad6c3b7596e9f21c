package image

import (
	"errors"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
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
