package image

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

// Programs write to many pages and leave them as they were, as when a count of references goes up and down again.
// So an image remembers a hash of each page that it gives out, and a save stores only those that differ.

// givenSeed keeps whoever chooses a page's bytes from choosing its hash, as they could its checksum.
var givenSeed = maphash.MakeSeed()

// hashOf takes a quarter of the time of maphash.Bytes, which goes 128 bytes at a time.
func hashOf(page []byte) uint64 { return maphash.Comparable(givenSeed, stringOf(page[:PageSize])) }

// givenPages has the hashes, by block. 0 is none. Faults and loads share no lock here.
type givenPages struct {
	rows sync.Map // a block's ID over rowBlocks to its *givenRow
}

const rowBlocks = 32

type givenRow [rowBlocks]atomic.Uint64

func (g *givenPages) rowOf(id BlockID) *givenRow {
	row, ok := g.rows.Load(id / rowBlocks)
	if !ok {
		row, _ = g.rows.LoadOrStore(id/rowBlocks, new(givenRow))
	}
	return row.(*givenRow)
}

func (g *givenPages) note(ids []BlockID, pages []byte) {
	for first, end := 0, 1; first < len(ids); end++ {
		if end == len(ids) || ids[end] != ids[end-1]+1 {
			g.noteRun(ids[first], pages[first*PageSize:end*PageSize])
			first = end
		}
	}
}

// noteRun takes the pages of successive blocks.
func (g *givenPages) noteRun(id BlockID, pages []byte) {
	var row *givenRow
	for ; len(pages) > 0; id, pages = id+1, pages[PageSize:] {
		if row == nil || id%rowBlocks == 0 {
			row = g.rowOf(id)
		}
		row[id%rowBlocks].Store(hashOf(pages))
	}
}

// Unchanged reports whether the base has given out that block, and page is the same.
func (w *Writer) Unchanged(id BlockID, page []byte) bool {
	_, same := w.base.compareGiven(id, page)
	return same
}

// compareGiven reports whether the image, which may be nil, has given out that block, and if so whether page is the same.
func (img *Image) compareGiven(id BlockID, page []byte) (given, same bool) {
	if img == nil {
		return false, false
	}
	return img.given.compare(id, page)
}

func (g *givenPages) compare(id BlockID, page []byte) (given, same bool) {
	row, ok := g.rows.Load(id / rowBlocks)
	if !ok {
		return false, false
	}
	hash := row.(*givenRow)[id%rowBlocks].Load()
	return hash != 0, hash != 0 && hash == hashOf(page)
}
