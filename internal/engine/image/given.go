package image

import (
	"hash/maphash"
	"sync"
)

// Programs write to many pages and leave them as they were, as when a count of references goes up and down again.
// So an image remembers a hash of each page that it gives out, and a save stores only those that differ.

// givenSeed keeps whoever chooses a page's bytes from choosing its hash, as they could its checksum.
var givenSeed = maphash.MakeSeed()

// hashOf takes a quarter of the time of maphash.Bytes, which goes 128 bytes at a time.
func hashOf(page []byte) uint64 { return maphash.Comparable(givenSeed, stringOf(page[:PageSize])) }

// givenPages has the hashes, by block. 0 is none.
type givenPages struct {
	mu   sync.Mutex
	rows map[BlockID]*[givenRow]uint64
}

const givenRow = 16

func (g *givenPages) note(ids []BlockID, pages []byte) {
	for i, id := range ids {
		hash := hashOf(pages[i*PageSize:])
		g.mu.Lock()
		row := g.rows[id/givenRow]
		if row == nil {
			row = new([givenRow]uint64)
			g.rows[id/givenRow] = row
		}
		row[id%givenRow] = hash
		g.mu.Unlock()
	}
}

// Unchanged reports whether the base has given out that block, and page is the same.
func (w *Writer) Unchanged(id BlockID, page []byte) bool {
	if w.base == nil {
		return false
	}
	var hash uint64
	g := &w.base.given
	g.mu.Lock()
	if row := g.rows[id/givenRow]; row != nil {
		hash = row[id%givenRow]
	}
	g.mu.Unlock()
	return hash != 0 && hash == hashOf(page)
}
