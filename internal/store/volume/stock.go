package volume

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"tidewell/internal/store/statefile"
	"tidewell/internal/store/volume/cow"
)

// Stock is a file of blocks that many volumes have, such as those of an empty database. A new volume borrows all of it,
// and points there when it is given one of those blocks. No other replica can tell. See journal/design/idle-stacks.md.
type Stock struct {
	path    string
	missing func()
	slots   atomic.Pointer[map[uint64]uint64] // by checksum
}

// OpenStock reads the stock at path. missing is called for each volume that is made without one, and must not block.
func OpenStock(path string, missing func()) *Stock {
	s := &Stock{path: path, missing: missing}
	blocks, _ := os.ReadFile(path) // volumes do without
	s.index(blocks)
	return s
}

func (s *Stock) index(blocks []byte) {
	slots := map[uint64]uint64{}
	for slot := 1; slot < len(blocks)/blockBytes; slot++ {
		slots[cow.Sum(blocks[slot*blockBytes:][:blockBytes])] = uint64(slot)
	}
	s.slots.Store(&slots)
}

func (s *Stock) find(sum uint64) (slot uint64) { return (*s.slots.Load())[sum] }

// Fill replaces the stock by the blocks of the files below dir, unless it has nearly all of them.
// Volumes keep the one that they were made with. Calls must not overlap.
func (s *Stock) Fill(dir string) error {
	blocks, seen, lacking := make([]byte, blockBytes), map[uint64]bool{}, 0
	err := filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err != nil || !e.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		for piece := range slices.Chunk(content, blockBytes) {
			var block [blockBytes]byte
			copy(block[:], piece)
			if sum := cow.Sum(block[:]); !seen[sum] {
				seen[sum], blocks = true, append(blocks, block[:]...)
				if s.find(sum) == 0 {
					lacking++
				}
			}
		}
		return err
	})
	if _, gone := os.Stat(s.path); err != nil || gone == nil && lacking <= len(seen)/50 {
		return err
	}
	if err = statefile.Replace(s.path, blocks); err == nil {
		s.index(blocks)
	}
	return err
}

// lend links the stock into a new volume's folder. A failure costs only room, so it gives no loan and no error.
func (s *Stock) lend(dir string, generation uint64) (slots [][]byte) {
	if s == nil {
		return nil
	}
	path := borrowedPath(dir, generation, 0)
	if len(*s.slots.Load()) == 0 || errors.Is(os.Link(s.path, path), fs.ErrNotExist) {
		s.missing()
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil
	}
	return [][]byte{cow.SlotsBelow(uint64(info.Size()) / blockBytes)}
}
