package image

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

const (
	// PageSize is the size of a page in bytes.
	PageSize = 4096
	// MaxReadPages is the most that one Read or ReadHot returns.
	MaxReadPages = 128
	// WindowPages is the most that a fault reads. A disk takes about half as long again for them as for one.
	WindowPages = 64
	// LargePages are too many to bring for a page load.
	LargePages = 256 << 20 / PageSize

	checksumBytes = 8
	blockBytes    = PageSize + checksumBytes
)

// BlockID names one version of one page, in every copy of an image. It is never 0.
type BlockID uint64

const maxBlockID = 1 << 63

func validBlocks(id BlockID, count uint32) bool { return id != 0 && id < maxBlockID && count != 0 }

func checksum(id BlockID, page []byte) (sum [checksumBytes]byte) {
	binary.LittleEndian.PutUint64(sum[:], xxh3.Hash(page)^uint64(id))
	return sum
}

func intact(id BlockID, block []byte) bool {
	return len(block) == blockBytes && checksum(id, block[:PageSize]) == [checksumBytes]byte(block[PageSize:])
}
