package codec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

// plainUnpack is the format, byte by byte.
func plainUnpack(packed []byte) (page Page, ok bool) {
	if len(packed) == PageSize {
		return Page(packed), true
	}
	if len(packed) < 129 || len(packed) > PageSize || packed[0] != byWords {
		return page, false
	}
	packed = packed[1:]
	rest, ok := packed[128:], true
	take := func() (b byte) {
		if ok = ok && len(rest) > 0; ok {
			b, rest = rest[0], rest[1:]
		}
		return b
	}
	var tags, tokens [512]byte
	for word := range tags {
		if tags[word] = packed[word/4] >> (word % 4 * 2) & 3; tags[word] != tagZero {
			tokens[word] = take()
		}
	}
	for i := range page {
		tag, token := tags[i/8], int(tokens[i/8])
		if earlier := i + (token-256)*8; earlier >= 0 && (tag == tagSame || tag == tagNear) {
			page[i] = page[earlier]
		}
		if tag == tagNear && i%8 < 2 || tag == tagLiteral && token>>(i%8)&1 != 0 {
			page[i] ^= take()
		}
	}
	return page, ok && len(rest) == 0
}

// heapPage has zeros, a few classes, addresses, small numbers, and that share of random words.
func heapPage(random float64) *Page {
	var page Page
	for i := 0; i < PageSize; i += 8 {
		word := []uint64{0, 0x55d0c0ffee00 + rand.Uint64N(4)<<20, 0x7f12_3456_0000 + rand.Uint64N(1<<18), rand.Uint64N(999) << (rand.N(2) * 32)}[rand.N(4)]
		if rand.Float64() < random {
			word = rand.Uint64()
		}
		binary.LittleEndian.PutUint64(page[i:], word)
	}
	return &page
}

func TestHeapsShrinkAndNothingGrows(t *testing.T) {
	var c Codec
	require.Less(t, len(c.Pack(nil, heapPage(0))), PageSize/3)
	require.Len(t, c.Pack(nil, new(Page)), 1+tagBytes)
	require.Len(t, c.Pack(nil, heapPage(1)), PageSize)
}

func TestOnlyAThriftyCodecPacksText(t *testing.T) {
	words := strings.Fields("sleeping stacks answer sooner whenever their working pages arrive already checked, because nothing remains undone")
	var text []byte
	for len(text) < PageSize {
		text = fmt.Appendf(text, "%s%d ", words[rand.N(len(words))], rand.N(10))
	}
	c, page := Codec{Thrifty: true}, Page(text)
	packed := c.Pack(nil, &page)
	require.Less(t, len(packed), len(new(Codec).Pack(nil, &page)))
	var got Page
	require.True(t, c.Unpack(&got, packed) && got == page)
	for size := range packed {
		require.False(t, c.Unpack(&got, packed[:size]))
	}
	require.Len(t, c.Pack(nil, heapPage(1)), PageSize)
}

func FuzzPack(f *testing.F) {
	for range 50 {
		f.Add(heapPage(rand.Float64())[:rand.N(PageSize)+1])
	}
	var c Codec
	f.Fuzz(func(t *testing.T, content []byte) {
		var page, got Page
		copy(page[:], content)
		packed, kept := bytes.CutPrefix(c.Pack([]byte("before"), &page), []byte("before"))
		twin, ok := plainUnpack(packed)
		require.True(t, kept && ok && twin == page)
		require.True(t, c.Unpack(&got, packed) && got == page)
	})
}

func FuzzUnpack(f *testing.F) {
	var c Codec
	for range 50 {
		packed := c.Pack(nil, heapPage(rand.Float64()/4))
		packed[rand.N(len(packed))] ^= 1 << rand.N(8)
		f.Add(packed)
		f.Add(packed[:rand.N(len(packed))])
	}
	f.Add(slices.Concat([]byte{byWords}, bytes.Repeat([]byte{0xff}, PageSize-2)))
	f.Add(slices.Concat([]byte{byWords}, bytes.Repeat([]byte{0x55}, tagBytes), make([]byte, pageWords)))
	f.Add(slices.Concat([]byte{byS2}, s2.Encode(nil, heapPage(0)[:])))
	f.Fuzz(func(t *testing.T, packed []byte) {
		var got Page
		want, ok := plainUnpack(packed)
		if unpacked := c.Unpack(&got, packed); ok || len(packed) == 0 || packed[0] != byS2 {
			require.Equal(t, ok, unpacked)
			require.True(t, !ok || got == want)
		}
		require.Zero(t, c.history)
	})
}

func BenchmarkCodec(b *testing.B) {
	var c Codec
	page := heapPage(0.1)
	packed := c.Pack(nil, page)
	b.Run("pack", func(b *testing.B) {
		for b.Loop() {
			packed = c.Pack(packed[:0], page)
		}
	})
	b.Run("unpack", func(b *testing.B) {
		for b.Loop() {
			c.Unpack(page, packed)
		}
	})
}
