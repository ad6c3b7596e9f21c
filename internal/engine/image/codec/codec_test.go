package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// plainUnpack is the format, byte by byte.
func plainUnpack(packed []byte) (page Page, ok bool) {
	if len(packed) == PageSize {
		return Page(packed), true
	}
	if len(packed) < 9 || packed[0] > maxStride {
		return page, false
	}
	back := int(packed[0]) * 8
	left, lines := packed[1:len(packed)-8], packed[len(packed)-8:]
	var kept [PageSize / 8]byte
	for line := 63; line >= 0; line-- {
		if lines[line/8]>>(line%8)&1 != 0 {
			if len(left) < 8 {
				return page, false
			}
			left = left[:len(left)-copy(kept[line*8:], left[len(left)-8:])]
		}
	}
	for i := range page {
		if kept[i/8]>>(i%8)&1 != 0 {
			if len(left) == 0 {
				return page, false
			}
			page[i], left = left[0], left[1:]
		}
		if back > 0 && i >= 128 {
			page[i] ^= page[i-back]
		}
	}
	return page, len(left) == 0
}

// objects is a page of like objects of that many words, in which some bytes differ.
func objects(words int, differing float64) *Page {
	var page Page
	for i := range page {
		if page[i] = byte(rand.Uint32()); i >= words*8 && rand.Float64() >= differing {
			page[i] = page[i-words*8]
		}
	}
	return &page
}

// fenced returns memory with nothing mapped on either side.
func fenced(t testing.TB) *Page {
	memory, err := unix.Mmap(-1, 0, 3*PageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	require.NoError(t, unix.Mprotect(memory[PageSize:2*PageSize], unix.PROT_READ|unix.PROT_WRITE))
	return (*Page)(memory[PageSize:])
}

func TestTheStrideOfLikeObjectsIsFound(t *testing.T) {
	for words := 1; words <= maxStride; words++ {
		packed := Pack(nil, objects(words, 0.1))
		require.Less(t, len(packed), PageSize/3)
		require.EqualValues(t, words, packed[0])
	}
	require.Len(t, Pack(nil, &zeros), 9)
	require.Len(t, Pack(nil, objects(1, 1)), PageSize)
}

func FuzzPack(f *testing.F) {
	for words := 1; words < 20; words++ {
		f.Add(objects(words, rand.Float64())[:])
	}
	f.Add([]byte{1})
	page, got := fenced(f), fenced(f)
	f.Fuzz(func(t *testing.T, content []byte) {
		clear(page[copy(page[:], content):])
		packed := Pack([]byte("before"), page)
		require.LessOrEqual(t, len(packed), 6+PageSize)
		twin, ok := plainUnpack(packed[6:])
		require.True(t, ok && twin == *page && bytes.HasPrefix(packed, []byte("before")))
		require.True(t, Unpack(got, packed[6:]) && *got == *page)
	})
}

func FuzzUnpack(f *testing.F) {
	for words := range 20 {
		packed := Pack(nil, objects(1+words, 0.02))
		f.Add(packed)
		f.Add(packed[:rand.N(len(packed))])
		f.Add(binary.LittleEndian.AppendUint64(packed[:len(packed)-8:len(packed)-8], rand.Uint64()))
	}
	room, got := fenced(f), fenced(f)
	f.Fuzz(func(t *testing.T, packed []byte) {
		if len(packed) <= PageSize {
			packed = append(room[PageSize-len(packed):][:0], packed...)
		}
		want, ok := plainUnpack(packed)
		require.Equal(t, ok, Unpack(got, packed))
		require.True(t, !ok || *got == want)
	})
}

func BenchmarkCodec(b *testing.B) {
	page := objects(5, 0.3)
	packed := Pack(nil, page)
	b.Run("pack", func(b *testing.B) {
		for b.Loop() {
			packed = Pack(packed[:0], page)
		}
	})
	b.Run("unpack", func(b *testing.B) {
		for b.Loop() {
			Unpack(page, packed)
		}
	})
}
