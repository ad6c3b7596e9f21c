package image

import (
	"math/bits"
	"sync"
)

// Pages is checked page content, in a borrowed buffer.
type Pages struct {
	Bytes  []byte
	buffer *buffer
}

// Count returns the number of pages.
func (p Pages) Count() int { return len(p.Bytes) / PageSize }

// Page returns the page with that index.
func (p Pages) Page(i int) []byte { return p.Bytes[i*PageSize : (i+1)*PageSize] }

// reserve makes room for that many pages, unless it has.
func (p *Pages) reserve(count int) {
	if p.buffer == nil {
		p.buffer = borrowBuffer(count * PageSize)
		p.Bytes = p.buffer.bytes[:count*PageSize]
	}
}

// Release gives the buffer back.
func (p Pages) Release() {
	if p.buffer != nil {
		p.buffer.release()
	}
}

type buffer struct {
	bytes    []byte
	giveBack func(*buffer)
}

const (
	// maxPieceBytes is MaxReadPages blocks, and what compressing them can add.
	maxPieceBytes = MaxReadPages*blockBytes + 64
	// A buffer has slack for the checksums, and for rounding both ends of a read to sectors.
	checksumSlackBytes = PageSize
	sectorSlackBytes   = 2 * PageSize
	// leastSlabBytes is the size from which a buffer comes from the slab, while that lasts.
	leastSlabBytes = 16 * PageSize
)

// buffers has a pool for each power of two up to MaxReadPages.
var buffers [8]sync.Pool

// borrowBuffer returns room to read up to maxPieceBytes from any offset.
func borrowBuffer(size int) *buffer {
	if size >= leastSlabBytes {
		if b := largeBuffers.borrow(size); b != nil {
			return b
		}
	}
	class := bits.Len(uint(max(size-checksumSlackBytes-1, 0) / PageSize))
	if b, ok := buffers[class].Get().(*buffer); ok {
		return b
	}
	return &buffer{bytes: alignedBytes(PageSize<<class + checksumSlackBytes + sectorSlackBytes), giveBack: func(b *buffer) { buffers[class].Put(b) }}
}

func (b *buffer) release() { b.giveBack(b) }
