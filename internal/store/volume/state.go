package volume

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/store/volume/cow"
)

// summary is what a checkpoint records of a state, beside the block file's space.
type summary struct {
	Index      uint64          `cbor:"1,keyasint"` // of the last batch applied
	Table      cow.Root        `cbor:"2,keyasint"`
	LastInode  uint64          `cbor:"3,keyasint"` // numbers are never used twice
	UsedBytes  int64           `cbor:"4,keyasint"`
	Orphans    map[uint64]bool `cbor:"5,keyasint"` // no name, but open when last heard of
	Generation uint64          `cbor:"6,keyasint"` // the N of blocks.N
	// Undated is the last index whose blocks do not say when they were born.
	Undated uint64 `cbor:"20,keyasint,omitempty"`
	// Births is empty below format level 5.
	Births cow.Root `cbor:"21,keyasint,omitzero"`
	// Rewound is the index of the last rewind, which changed blocks without dating them.
	Rewound uint64 `cbor:"22,keyasint,omitempty"`
}

// state is a volume's inodes over one block file. It is not safe for concurrent use.
type state struct {
	summary
	file     *cow.File // nil while the volume has never been written
	table    *cow.Tree
	records  map[uint64][]byte // loaded blocks of the table
	births   birthTable
	inodes   map[uint64]*inode
	changed  map[uint64]*inode // since the last flush
	hints    map[string]hint
	borrowed [][]byte // as in the checkpoint
	history  history
}

func newState(file *cow.File, from summary) *state {
	s := &state{summary: from, file: file, changed: map[uint64]*inode{}}
	s.LastInode = max(s.LastInode, rootInode)
	s.Orphans = map[uint64]bool{}
	maps.Copy(s.Orphans, from.Orphans)
	s.unload()
	return s
}

// unload forgets all that was read. Nothing may have changed since the last flush.
func (s *state) unload() {
	s.table, s.records, s.inodes = s.file.Tree(s.Table), map[uint64][]byte{}, map[uint64]*inode{}
	s.births = newBirthTable(s.file.Tree(s.Births))
}

func (s *state) record(number uint64) ([]byte, error) {
	block := s.records[number/inodesPerBlock]
	if block == nil {
		block = make([]byte, blockBytes)
		if err := s.table.Read(number/inodesPerBlock, block); err != nil {
			return nil, fmt.Errorf("read inode %d: %w", number, err)
		}
		s.records[number/inodesPerBlock] = block
	}
	return block[number%inodesPerBlock*inodeBytes:][:inodeBytes], nil
}

// inode returns an inode, which is empty if it does not exist.
func (s *state) inode(number uint64) (*inode, error) {
	if n := s.inodes[number]; n != nil {
		return n, nil
	}
	record, err := s.record(number)
	if err != nil {
		return nil, err
	}
	n := decodeInode(s.file, record)
	if number == rootInode && n.mode == 0 {
		n.attr = attr{mode: unix.S_IFDIR | 0o700, links: 2}
	}
	if n.birthNS, err = s.births.get(number); err != nil {
		return nil, err
	}
	s.inodes[number] = n
	return n, nil
}

// viewInode may return a cow.Uncached if it is impatient. fn only reads.
func (s *state) viewInode(number uint64, impatient bool, fn func(*inode) error) error {
	s.table.Impatient, s.births.tree.Impatient = impatient, impatient
	defer func() { s.table.Impatient, s.births.tree.Impatient = false, false }()
	n, err := s.inode(number)
	if err != nil {
		return err
	}
	n.content.Impatient = impatient
	defer func() { n.content.Impatient = false }()
	return fn(n)
}

func (s *state) apply(ops []op) error {
	for _, o := range ops {
		if err := s.applyOne(o); err != nil {
			return err
		}
	}
	return s.file.Drain()
}

// edit precedes a change to an inode, and done follows it.
func (s *state) edit(number uint64, n *inode) (done func()) {
	s.changed[number] = n
	before := n.costBytes(n.holding())
	return func() { s.UsedBytes += n.costBytes(n.holding()) - before }
}

func (s *state) applyOne(o op) error {
	n, err := s.inode(o.inode)
	if err != nil {
		return err
	}
	s.LastInode = max(s.LastInode, o.inode)
	defer s.edit(o.inode, n)()
	switch o.kind {
	case opAttr:
		s.setAttr(o.inode, n, o.attr)
	case opBlock:
		return n.content.Hold(o.block, o.bytes)
	case opCut:
		return n.content.Cut(o.block)
	case opEntry:
		names, err := n.listing()
		if err != nil {
			return err
		}
		setEntry(names, string(o.bytes), o.entry)
		n.namesChanged = true
	case opFree:
		s.setAttr(o.inode, n, attr{})
		*n = inode{content: n.content}
		err = n.content.Cut(0)
		n.content.Held = 0 // a dense file's count means nothing
		return err
	}
	return nil
}

func setEntry(names map[string]entry, name string, e entry) {
	if e.inode == 0 {
		delete(names, name)
	} else {
		names[name] = e
	}
}

func (s *state) setAttr(number uint64, n *inode, to attr) {
	n.attr = to
	if to.mode != 0 && to.links == 0 {
		s.Orphans[number] = true
	} else {
		delete(s.Orphans, number)
	}
}

// flush writes the listings, trees and inodes that changed, without syncing
// them, and returns a summary that reaches them.
func (s *state) flush() (summary, error) {
	numbers := slices.Sorted(maps.Keys(s.changed))
	for i, number := range numbers {
		record, err := s.record(number)
		if err != nil {
			return summary{}, err
		}
		n := s.changed[number]
		if err := errors.Join(n.flush(record), s.births.set(number, n.birthNS)); err != nil {
			return summary{}, err
		}
		if block := number / inodesPerBlock; i+1 == len(numbers) || numbers[i+1]/inodesPerBlock != block {
			if err := s.table.Write(block, s.records[block]); err != nil {
				return summary{}, err
			}
		}
	}
	clear(s.changed)
	var err error
	if s.Table, err = s.table.Flush(); err != nil {
		return summary{}, err
	}
	if s.Births, err = s.births.flush(); err != nil {
		return summary{}, err
	}
	flushed := s.summary
	flushed.Orphans = maps.Clone(s.Orphans)
	return flushed, s.file.Drain()
}
