package cow

import (
	"bytes"
	"math/bits"
)

// bitmap is a set of slots that grows as needed.
type bitmap []byte

func (b bitmap) has(i uint64) bool { return i/8 < uint64(len(b)) && b[i/8]&(1<<(i%8)) != 0 }

func (b *bitmap) set(i uint64) {
	if missing := int(i/8) + 1 - len(*b); missing > 0 {
		*b = append(*b, make([]byte, missing)...)
	}
	(*b)[i/8] |= 1 << (i % 8)
}

func (b bitmap) unset(i uint64) {
	if b.has(i) {
		b[i/8] &^= 1 << (i % 8)
	}
}

// firstClear returns the lowest slot not in the set, given that there is none below from.
func (b bitmap) firstClear(from uint64) uint64 {
	for i := from / 8; i < uint64(len(b)); i++ {
		if b[i] != 0xff {
			return i*8 + uint64(bits.TrailingZeros8(^b[i]))
		}
	}
	return uint64(len(b)) * 8
}

func (b bitmap) trimmed() bitmap { return bytes.TrimRight(b, "\x00") }
