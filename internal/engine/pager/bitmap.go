package pager

import (
	"iter"
	"math/bits"
	"sync/atomic"
)

// bitmap is a set of ordinals. It may be read and added to concurrently.
type bitmap []atomic.Uint64

func (b bitmap) has(i uint32) bool { return b[i/64].Load()&(1<<(i%64)) != 0 }

// skip returns where the run of members, or of others, that starts at i ends. It goes no further than end.
func (b bitmap) skip(i, end uint32, members bool) uint32 {
	for ; i < end; i += 64 - i%64 {
		word := b[i/64].Load()
		if members {
			word = ^word
		}
		if word >>= i % 64; word != 0 {
			return min(i+uint32(bits.TrailingZeros64(word)), end)
		}
	}
	return end
}

func (b bitmap) add(first, count uint32) {
	for word, mask := range b.words(first, count) {
		word.Or(mask)
	}
}

func (b bitmap) remove(first, count uint32) {
	for word, mask := range b.words(first, count) {
		word.And(^mask)
	}
}

// words yields the words that hold a run of ordinals, each with the run's bits.
func (b bitmap) words(first, count uint32) iter.Seq2[*atomic.Uint64, uint64] {
	return func(yield func(*atomic.Uint64, uint64) bool) {
		for i, end := first, first+count; i < end; i += 64 - i%64 {
			if !yield(&b[i/64], ^uint64(0)>>(64-min(end-i, 64))<<(i%64)) {
				return
			}
		}
	}
}

func (b bitmap) count() (members int) {
	for i := range b {
		members += bits.OnesCount64(b[i].Load())
	}
	return members
}

func (b bitmap) clone() bitmap {
	c := make(bitmap, len(b))
	for i := range b {
		c[i].Store(b[i].Load())
	}
	return c
}
