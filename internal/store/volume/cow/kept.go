package cow

import (
	"fmt"
	"slices"
)

// Reach finds the stored set of all slots that the trees of one moment reach. It holds a Pointer for each of that set's blocks.
type Reach []byte

// Set is a set of slots. The zero Set is empty.
type Set struct{ slots bitmap }

// Add puts the slots of other in s.
func (s *Set) Add(other Set) { s.slots.add(other.slots) }

// BytesBeyond returns the size of what s has and other lacks.
func (s Set) BytesBeyond(other Set) int64 { return s.slots.without(other.slots).sizeBytes() }

// Keep keeps the flushed trees readable as they are now, through checkpoints too, until KeepOnly leaves them out.
func (f *File) Keep() (reach Reach, _ error) {
	slots := slices.Clone(f.live.trimmed())
	for block := range slices.Chunk(slots, BlockBytes) {
		p, err := f.replace(Pointer{}, block)
		if err != nil {
			return nil, err
		}
		reach = p.Append(reach)
	}
	f.kept.add(f.live)
	f.live, f.fresh = slots, nil
	return reach, f.Drain()
}

// Revive makes kept trees the live ones, and gives up the others.
func (f *File) Revive(reach Reach) error {
	slots, _, err := f.readReach(reach)
	if err == nil {
		f.live, f.fresh = slots, nil
		f.live.set(0)
	}
	return err
}

// Needed returns what must stay for kept trees to be read or revived. It needs no lock.
func (f *File) Needed(reach Reach) (Set, error) {
	slots, pointers, err := f.readReach(reach)
	for _, p := range pointers {
		slots.set(p.Slot)
	}
	return Set{slots}, err
}

func (f *File) readReach(reach Reach) (_ bitmap, pointers []Pointer, _ error) {
	for stored := range slices.Chunk(reach, pointerBytes) {
		pointers = append(pointers, DecodePointer(stored))
	}
	slots := make(bitmap, len(pointers)*BlockBytes)
	damaged, err := f.read(pointers, slots, func(uint64, int) {}) // no wake needs these
	if len(damaged) > 0 {
		err = fmt.Errorf("read the slots of a point in %s: %w", f.file.Name(), ErrCorrupt)
	}
	return slots.trimmed(), pointers, err
}

// KeepOnly gives up the kept slots that are not in needed.
func (f *File) KeepOnly(needed Set) { f.kept = needed.slots }

// Live returns the slots of the live trees.
func (f *File) Live() Set { return Set{slices.Clone(f.live)} }

// KeptBytes returns the size of what is kept and not live.
func (f *File) KeptBytes() int64 { return f.kept.without(f.live).sizeBytes() }

// Shares reports whether a block stays on the disk once it is replaced, for a point, a lender or a borrower.
func (f *File) Shares(p Pointer) bool { return f.kept.has(p.Slot) || f.IsOnLoan(p) }

// IsOnLoan reports whether another file has a block too.
func (f *File) IsOnLoan(p Pointer) bool { return f.borrowed.has(p.Slot) || f.lent.has(p.Slot) }
