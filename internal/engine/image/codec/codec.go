// Package codec packs one page of memory at a time, for about what copying it twice costs.
//
// A heap is mostly arrays of like objects, whose words are small numbers or addresses near each other.
// So each 8-byte word is XORed with the one a stride before it, and the zero bytes are dropped:
//
//	| stride | the bytes that are left | a mask of them for each 64-byte line that has any | a bit for each such line |
//	     1                                            8 each                                            8
//
// The stride is in words. The first two lines, and all if it is 0, are not XORed.
// A page that this does not shrink is stored as it is, and known by its length.
package codec

import (
	"encoding/binary"
	"math/bits"

	"golang.org/x/sys/cpu"
)

const (
	// PageSize is the size of a page, and the most that it takes packed.
	PageSize = 4096

	wordBytes = 8
	lineBytes = 64
	pageLines = PageSize / lineBytes
	maxStride = 16
	headBytes = maxStride * wordBytes
	// worthUnpacking is the size up to which a page is packed.
	worthUnpacking = PageSize * 7 / 8
)

// Page is a page of memory.
type Page = [PageSize]byte

// masks has a bit for each byte of a page.
type masks [pageLines]uint64

var (
	zeros Page
	// canShuffle is false on a few virtual processors, which then pack nothing.
	canShuffle = cpu.X86.HasSSSE3 && cpu.X86.HasPOPCNT
)

// Pack appends the packed page to b.
func Pack(b []byte, page *Page) []byte {
	if !canShuffle {
		return append(b, page[:]...)
	}
	stride := bestStride(page)
	var kept masks
	var left [PageSize + wordBytes]byte
	size := squeeze(&left[0], &kept[0], &page[0], &zeros[0], headBytes)
	size += squeeze(&left[size], &kept[headBytes/lineBytes], &page[headBytes], partner(page, stride), PageSize-headBytes)
	var lines uint64
	for i, mask := range kept {
		lines |= min(mask, 1) << i
	}
	if size+wordBytes*bits.OnesCount64(lines) > worthUnpacking {
		return append(b, page[:]...)
	}
	b = append(append(b, byte(stride)), left[:size]...)
	for rest := lines; rest != 0; rest &= rest - 1 {
		b = binary.LittleEndian.AppendUint64(b, kept[bits.TrailingZeros64(rest)])
	}
	return binary.LittleEndian.AppendUint64(b, lines)
}

// partner returns what the page is XORed with, from its head on.
func partner(page *Page, stride int) *byte {
	if stride == 0 {
		return &zeros[0]
	}
	return &page[headBytes-stride*wordBytes]
}

func bestStride(page *Page) (best int) {
	most := 0
	for stride := range maxStride + 1 {
		if n := sampleEqual(&page[headBytes], partner(page, stride)); n > most {
			best, most = stride, n
		}
	}
	return best
}

// Unpack fills the page, and reports whether packed is well formed. Damage may still give a wrong page.
func Unpack(page *Page, packed []byte) bool {
	if len(packed) == PageSize {
		*page = Page(packed)
		return true
	}
	if len(packed) <= wordBytes || packed[0] > maxStride || !canShuffle {
		return false
	}
	lines := binary.LittleEndian.Uint64(packed[len(packed)-wordBytes:])
	size := len(packed) - 1 - wordBytes*(1+bits.OnesCount64(lines))
	if size < 0 {
		return false
	}
	var kept masks
	for listed := packed[1+size:]; lines != 0; listed, lines = listed[wordBytes:], lines&(lines-1) {
		mask := binary.LittleEndian.Uint64(listed)
		kept[bits.TrailingZeros64(lines)] = mask
		size -= bits.OnesCount64(mask)
	}
	if size != 0 {
		return false
	}
	used := spread(&page[0], &kept[0], &packed[1], &zeros[0], headBytes)
	spread(&page[headBytes], &kept[headBytes/lineBytes], &packed[1+used], partner(page, int(packed[0])), PageSize-headBytes)
	return true
}
