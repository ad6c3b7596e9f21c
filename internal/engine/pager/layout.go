package pager

import (
	"errors"

	"tidewell/internal/codec"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/policy"
)

const pageSize = image.PageSize

// pageRange is the pages [Start, End). A page is an address or offset divided by pageSize.
type pageRange struct {
	_          struct{} `cbor:",toarray"`
	Start, End uint64
}

func between(start, end uint64) pageRange { return pageRange{Start: start, End: end} }

func onePage(page uint64) pageRange { return between(page, page+1) }

func pagesOf(startByte, endByte uint64) pageRange {
	return between(startByte/pageSize, (endByte+pageSize-1)/pageSize)
}

func (r pageRange) count() uint64 { return r.End - r.Start }

func (r pageRange) contains(page uint64) bool { return r.Start <= page && page < r.End }

func (r pageRange) intersect(o pageRange) (pageRange, bool) {
	r = between(max(r.Start, o.Start), min(r.End, o.End))
	return r, r.Start < r.End
}

func (r pageRange) overlaps(o pageRange) bool {
	_, ok := r.intersect(o)
	return ok
}

// appendRange appends r, which lies after all of ranges, joining it to the last if they touch.
func appendRange(ranges []pageRange, r pageRange) []pageRange {
	if n := len(ranges); n > 0 && ranges[n-1].End == r.Start {
		ranges[n-1].End = r.End
		return ranges
	}
	return append(ranges, r)
}

// A layout has version 2 only if it has patches, which a reader of version 1 would leave out.
const layoutVersion, patchedVersion = 1, 2

// layout is the pager's part of a manifest. The image's memories are the spaces, then the objects.
type layout struct {
	Version     int           `cbor:"1,keyasint"`
	Spaces      []spaceLayout `cbor:"2,keyasint"`
	ObjectBytes []int64       `cbor:"3,keyasint"`
	Wakes       int           `cbor:"4,keyasint,omitempty"`
	WholeWakes  int           `cbor:"5,keyasint,omitempty"` // those that taught the working set nothing
	Toll        policy.Toll   `cbor:"6,keyasint,omitempty"`
}

type spaceLayout struct {
	Mappings  []mapping   `cbor:"1,keyasint"`
	Wiped     []pageRange `cbor:"2,keyasint"`           // MADV_WIPEONFORK is set; only earlier versions need to know
	FilePages []pageRange `cbor:"3,keyasint"`           // the file-backed working set
	Needed    []uint64    `cbor:"7,keyasint,omitempty"` // the pages of Space.Needed
	Patches   []pageRange `cbor:"6,keyasint,omitempty"` // the changed pages of Patched areas
	Gaps      gapList     `cbor:"4,keyasint"`
	// Key 5 was in use.
}

func decodeLayout(b []byte, memories int) (layout, error) {
	var l layout
	if err := codec.Decode(b, &l); err != nil {
		return layout{}, err
	}
	if l.Version != layoutVersion && l.Version != patchedVersion || len(l.Spaces)+len(l.ObjectBytes) != memories {
		return layout{}, errors.New("layout is not in this version's format")
	}
	for _, s := range l.Spaces {
		for _, m := range s.Mappings {
			if m.Object < 0 || m.Object >= len(l.ObjectBytes) || m.Pages.Start >= m.Pages.End {
				return layout{}, errors.New("layout has a malformed mapping")
			}
		}
	}
	return l, nil
}

func userPages(address, sizeBytes uint64) pageRange {
	start := min(address, userAddressTop)
	return pagesOf(start, start+min(max(sizeBytes, 1), userAddressTop-start))
}
