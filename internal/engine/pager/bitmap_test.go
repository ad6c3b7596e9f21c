package pager

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSkippingByWordsFindsWhatSkippingByBitsDoes(t *testing.T) {
	const size = 5 * 64
	for range 2000 {
		b := make(bitmap, size/64)
		for range rand.N(4) {
			first := rand.Uint32N(size)
			b.add(first, 1+rand.Uint32N(size-first))
		}
		end := rand.Uint32N(size + 1)
		from, members := rand.Uint32N(end+1), rand.N(2) == 0
		want := from
		for want < end && b.has(want) == members {
			want++
		}
		require.Equal(t, want, b.skip(from, end, members))
	}
}
