package volume

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"tidewell/internal/store/volume/cow"
)

const (
	birthBytes     = 8
	birthsPerBlock = blockBytes / birthBytes
)

// birthTable holds each inode's time of birth, for which its record has no room. Zero is none.
type birthTable struct {
	tree    *cow.Tree
	blocks  map[uint64][]byte
	changed map[uint64]bool
}

func newBirthTable(tree *cow.Tree) birthTable {
	return birthTable{tree, map[uint64][]byte{}, map[uint64]bool{}}
}

func (t birthTable) field(number uint64) ([]byte, error) {
	block := t.blocks[number/birthsPerBlock]
	if block == nil {
		block = make([]byte, blockBytes)
		if err := t.tree.Read(number/birthsPerBlock, block); err != nil {
			return nil, fmt.Errorf("read the birth of inode %d: %w", number, err)
		}
		t.blocks[number/birthsPerBlock] = block
	}
	return block[number%birthsPerBlock*birthBytes:][:birthBytes], nil
}

func (t birthTable) get(number uint64) (birthNS int64, _ error) {
	field, err := t.field(number)
	if err != nil {
		return 0, err
	}
	return int64(binary.LittleEndian.Uint64(field)), nil
}

func (t birthTable) set(number uint64, birthNS int64) error {
	field, err := t.field(number)
	if err == nil && binary.LittleEndian.Uint64(field) != uint64(birthNS) {
		binary.LittleEndian.PutUint64(field, uint64(birthNS))
		t.changed[number/birthsPerBlock] = true
	}
	return err
}

// flush makes a hole of each block whose inodes are all gone.
func (t birthTable) flush() (cow.Root, error) {
	for _, block := range slices.Sorted(maps.Keys(t.changed)) {
		if err := t.tree.Write(block, t.blocks[block]); err != nil {
			return cow.Root{}, err
		}
	}
	clear(t.changed)
	return t.tree.Flush()
}
