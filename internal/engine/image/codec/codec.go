// Package codec packs one page of memory at a time, word by word and several times as fast as S2.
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
// A packed page is a byte that names the method, then all tags, all tokens and all bytes. Words before the page count as zeros.
// Text has no such words, so the method may be S2 instead. A page that does not shrink is stored as it is, and known by its length.
package codec

import (
	"encoding/binary"
	"math/bits"

	"github.com/klauspost/compress/s2"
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
	// worthS2 is the same for S2, which takes longer.
	worthS2 = PageSize * 3 / 4
)

const (
	byWords = iota
	byS2
)

// Page is a page of memory.
type Page = [PageSize]byte

// canShuffle is false on a few virtual processors, which then pack nothing.
var canShuffle = cpu.X86.HasSSSE3

// Codec is the room for packing or unpacking, by one goroutine at a time. The assembly works
// in nothing else, and no input can lead it out. The zero Codec is ready.
type Codec struct {
	// Thrifty tries S2 on what the words do not shrink. That saves a page of text about 1,800 bytes, for
	// 3 µs more to unpack it, so it is for slow disks. See journal/design/page-codec.md.
	Thrifty bool

	_       [0]uint64
	history [historyBytes]byte // stays zeros
	page    Page
	tags    [tagBytes]byte
	tokens  [pageWords + 1]byte
	bytes   [PageSize + 2*wordBytes]byte
	// Where a word with that hash was last seen, modulo 256: the whole of it, and its upper bytes.
	same, near [1024]byte
}

// Pack appends the packed page to b. What was packed before has no part in it.
func (c *Codec) Pack(b []byte, page *Page) []byte {
	if canShuffle && mayHaveWords(page) {
		c.page, c.same, c.near = *page, [1024]byte{}, [1024]byte{}
		if tokens, bytes := pack(c); tagBytes+tokens+bytes <= worthUnpacking {
			return append(append(append(append(b, byWords), c.tags[:]...), c.tokens[:tokens]...), c.bytes[:bytes]...)
		}
	}
	if c.Thrifty {
		if packed := s2.Encode(c.bytes[:], page[:]); len(packed) <= worthS2 {
			return append(append(b, byS2), packed...)
		}
	}
	return append(b, page[:]...)
}

// mayHaveWords samples the page, which spares text and random bytes the 2 µs of a try. A page
// shrinks only if at least a fifth of its words do, and nearly all that do have a zero byte or are like a neighbour.
func mayHaveWords(page *Page) bool {
	const stride, enough, ones = 7 * wordBytes, 8, 0x0101010101010101
	found := 0
	for at := 2 * wordBytes; at < PageSize && found < enough; at += stride {
		words := page[at-2*wordBytes:]
		word := binary.LittleEndian.Uint64(words[2*wordBytes:])
		if (word-ones)&^word&(ones<<7) != 0 || min(word^binary.LittleEndian.Uint64(words), word^binary.LittleEndian.Uint64(words[wordBytes:])) < 1<<16 {
			found++
		}
	}
	return found == enough
}

// Unpack fills the page, and reports whether packed is well formed. Damage may still give a wrong page.
func (c *Codec) Unpack(page *Page, packed []byte) bool {
	switch {
	case len(packed) == PageSize:
		*page = Page(packed)
		return true
	case len(packed) == 0 || len(packed) > PageSize:
		return false
	case packed[0] == byS2:
		size, err := s2.DecodedLen(packed[1:])
		if err == nil && size == PageSize {
			_, err = s2.Decode(page[:], packed[1:])
		}
		return err == nil && size == PageSize
	}
	return packed[0] == byWords && c.unpackWords(page, packed[1:])
}

func (c *Codec) unpackWords(page *Page, packed []byte) bool {
	if len(packed) < tagBytes || !canShuffle {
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
