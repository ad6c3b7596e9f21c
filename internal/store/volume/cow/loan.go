package cow

import (
	"bytes"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// Loan is slots of another file, which nobody changes. A borrower reads those numbers from there, and never frees or reuses them.
type Loan struct {
	File  *os.File
	Slots []byte // a bit for each
}

// Catalog gives a slot that may hold the block with a checksum, or 0.
type Catalog func(sum uint64) (slot uint64)

// Sum returns the checksum of a whole block.
func Sum(block []byte) uint64 { return xxh3.Hash(block) }

// SlotsBelow returns the Slots of a Loan that has all of them up to end.
func SlotsBelow(end uint64) []byte {
	var slots bitmap
	for slot := uint64(1); slot < end; slot++ {
		slots.set(slot)
	}
	return slots
}

// Borrow takes a loan over. It must come before any other use of f.
func (f *File) Borrow(loan Loan) {
	f.loans = append(f.loans, loan)
	f.borrowed.add(loan.Slots)
	f.used.add(loan.Slots)
}

// AddLent keeps slots as they are.
func (f *File) AddLent(slots []byte) {
	f.lent.add(slots)
	f.used.add(slots)
}

// SetLent replaces what is lent. The next checkpoint frees the rest.
func (f *File) SetLent(loans ...[]byte) {
	f.lent = nil
	for _, slots := range loans {
		f.AddLent(slots)
	}
}

// HasLent reports whether any slot is lent.
func (f *File) HasLent() bool { return len(f.lent) > 0 }

// OwnSlots returns those of kept trees that are not borrowed. It needs no lock.
func (f *File) OwnSlots(reach Reach) ([]byte, error) {
	slots, _, err := f.readReach(reach)
	slots.unset(0)
	return slots, err
}

func (f *File) holder(slot uint64) *os.File {
	for _, loan := range f.loans {
		if bitmap(loan.Slots).has(slot) {
			return loan.File
		}
	}
	return f.file
}

// findBorrowed compares the bytes, since a checksum can be forged and a borrowed block damaged.
func (f *File) findBorrowed(content []byte) (_ Pointer, found bool) {
	if f.Catalog == nil || len(f.loans) == 0 {
		return Pointer{}, false
	}
	var block [BlockBytes]byte
	copy(block[:], content)
	p := Pointer{Sum: Sum(block[:]), Born: f.Now}
	if p.Slot = f.Catalog(p.Sum); !f.borrowed.has(p.Slot) {
		return Pointer{}, false
	}
	stored := make([]byte, BlockBytes)
	var err error
	f.reads.Time(func() { _, err = f.holder(p.Slot).ReadAt(stored, int64(p.Slot)*BlockBytes) })
	return p, err == nil && bytes.Equal(stored, block[:])
}

// TrimLoans gives the host back the rest of each borrowed file that has no other name any more. It needs no lock.
func (f *File) TrimLoans() {
	for _, loan := range f.loans {
		slots := bitmap(loan.Slots)
		var status unix.Stat_t
		if unix.Fstat(int(loan.File.Fd()), &status) != nil || status.Nlink != 1 || status.Blocks*512 < slots.sizeBytes()*33/32+minPunchSlots*BlockBytes {
			continue
		}
		spare := bitmap(SlotsBelow(uint64(status.Size) / BlockBytes)).without(slots)
		eachRun(spare.slots(), 0, func(first, count uint64) { punch(loan.File, first, count) })
	}
}
