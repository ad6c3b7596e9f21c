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

// add puts the slots of others in the set.
func (b *bitmap) add(others ...bitmap) {
	for _, other := range others {
		*b = append(*b, make([]byte, max(0, len(other)-len(*b)))...)
		sum := (*b)[:len(other)]
		for i, bits := range other {
			sum[i] |= bits
		}
	}
}

func union(sets ...bitmap) (sum bitmap) {
	sum.add(sets...)
	return sum
}

func (b bitmap) without(other bitmap) bitmap {
	rest := bytes.Clone(b)
	for i := range min(len(rest), len(other)) {
		rest[i] &^= other[i]
	}
	return rest
}

func (b bitmap) sizeBytes() (size int64) {
	for _, eight := range b {
		size += int64(bits.OnesCount8(eight)) * BlockBytes
	}
	return size
}

func (b bitmap) slots() (slots []uint64) {
	for i, eight := range b {
		for ; eight != 0; eight &= eight - 1 {
			slots = append(slots, uint64(i*8+bits.TrailingZeros8(eight)))
		}
	}
	return slots
}
