// Package codec packs one page of memory at a time, word by word and without a branch.
//
// The 8-byte words of a heap are mostly zeros, small numbers, and addresses that are the same
// as an earlier one or near it. Each word has a tag of two bits, and most have a token and bytes:
//
//	tag      token                                 bytes
//	zero     none                                  none
//	same     which of the 256 words before it is   none
//	near     which has the same upper six bytes    the XOR of the lower two
//	literal  a mask of its bytes that are not 0    those
//
// A packed page is all tags, then all tokens, then all bytes. Words before the page count as zeros.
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

	wordBytes    = 8
	pageWords    = PageSize / wordBytes
	tagBytes     = pageWords / 4
	historyBytes = 256 * wordBytes
	// worthUnpacking is the size up to which a page is packed.
	worthUnpacking = PageSize * 7 / 8
)

// Page is a page of memory.
type Page = [PageSize]byte

// canShuffle is false on a few virtual processors, which then pack nothing.
var canShuffle = cpu.X86.HasSSSE3

// Codec is the room for packing or unpacking, by one goroutine at a time. The assembly works
// in nothing else, and no input can lead it out. The zero Codec is ready.
type Codec struct {
	history [historyBytes]byte // stays zeros
	page    Page
	tags    [tagBytes]byte
	tokens  [pageWords + 1]byte
	bytes   [PageSize + wordBytes]byte
	// Where a word with that hash was last seen, modulo 256: the whole of it, and its upper bytes.
	same, near [1024]byte
}

// Pack appends the packed page to b.
func (c *Codec) Pack(b []byte, page *Page) []byte {
	if canShuffle {
		c.page = *page
		if tokens, bytes := pack(c); tagBytes+tokens+bytes <= worthUnpacking {
			return append(append(append(b, c.tags[:]...), c.tokens[:tokens]...), c.bytes[:bytes]...)
		}
	}
	return append(b, page[:]...)
}

// Unpack fills the page, and reports whether packed is well formed. Damage may still give a wrong page.
func (c *Codec) Unpack(page *Page, packed []byte) bool {
	if len(packed) == PageSize {
		*page = Page(packed)
		return true
	}
	if len(packed) < tagBytes || len(packed) > PageSize || !canShuffle {
		return false
	}
	c.tags, packed = [tagBytes]byte(packed), packed[tagBytes:]
	tokens := 0
	for i := 0; i < tagBytes; i += wordBytes {
		tags := binary.LittleEndian.Uint64(c.tags[i:])
		tokens += bits.OnesCount64((tags | tags>>1) & 0x5555555555555555)
	}
	if tokens > len(packed) {
		return false
	}
	copy(c.tokens[:], packed[:tokens])
	bytes := copy(c.bytes[:], packed[tokens:])
	c.page = Page{}
	used := unpack(c)
	*page = c.page
	return used == bytes
}
