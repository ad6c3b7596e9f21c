// Package cow keeps trees of checksummed blocks in one file, and never
// overwrites a block that a checkpoint, a snapshot or a point can reach.
//
// The file is an array of 4 KiB slots. Each is in one of these states:
//
//	free     may be handed out
//	fresh    written since the last Freeze; only the live trees reach it, so it is rewritten in place
//	frozen   reached by a checkpoint, snapshot or point, and by the live trees
//	retired  was frozen and has been replaced; free once none of those reaches it
//
// The caller serialises all calls, except Read, Needed, Mend, KeepUp, Sync and Warm.
package cow

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tidewell/internal/failpoint"
	"tidewell/internal/pace"
	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

// BlockBytes is the size of every block.
const BlockBytes = 4096

const maxQueuedBytes = 256 << 10

// ErrCorrupt marks stored bytes that cannot be read or do not match their checksum.
var ErrCorrupt = errors.New("volume is damaged")

var zeros [BlockBytes]byte

// Pointer locates a block and vouches for its content. The zero Pointer is a
// hole, which reads as zeros; slot 0 is never used.
type Pointer struct {
	Slot uint64 `cbor:"1,keyasint"`
	Sum  uint64 `cbor:"2,keyasint"`
	// Born is the File's Now when the block was written. A page is at least as young as all below it.
	Born uint32 `cbor:"3,keyasint,omitempty"`
}

// IsHole reports whether p stands for nothing, not even for a reserved block: one of zeros,
// which has no slot either, but a checksum of 1.
func (p Pointer) IsHole() bool { return p.Slot == 0 && p.Sum == 0 }

// Matches reports whether block is the content that p stands for.
func (p Pointer) Matches(block []byte) bool {
	return len(block) == BlockBytes && xxh3.Hash(block) == p.Sum
}

// Space is what a checkpoint records about a File.
type Space struct {
	Used []byte    `cbor:"1,keyasint"` // a bit for each slot of the live trees
	Hot  []HotSlot `cbor:"2,keyasint"`
	Kept []byte    `cbor:"3,keyasint,omitempty"` // the same for the points
}

// File is the block file.
type File struct {
	// Now dates the blocks that are written. It may wrap around.
	Now uint32
	// Catalog, if set, finds borrowed blocks that need not be written again.
	Catalog Catalog
	// Cache is asked by impatient trees.
	Cache Cache

	file  *os.File
	reads *wait.Calls
	dirty *pace.Dirty
	hot   hotList

	used        bitmap // all that are not free
	live, fresh bitmap
	saved       bitmap // what the last checkpoint reaches, or one that is being written
	kept        bitmap // what points reach
	lowestFree  uint64 // no slot below it is free
	retiring    int64  // how many slots the next checkpoint will free
	pins        []*Pin

	loans          []Loan
	borrowed, lent bitmap // both are used; no other set has a borrowed slot

	queued     []byte // blocks for consecutive slots, not yet written
	queuedSlot uint64
}

// NewFile takes over file, whose last checkpoint recorded space. Its reads are timed in reads,
// and its writes reach the disk in pacer's turns. Either may be nil.
func NewFile(file *os.File, space Space, reads *wait.Calls, pacer *pace.Scheduler) *File {
	// Neighbouring slots are seldom related, and the kernel reads ahead in the mount above.
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	f := &File{file: file, reads: reads, dirty: pacer.Dirty(pace.Flush, file), live: space.Used, kept: space.Kept}
	f.Cache = pageCache{f}
	f.live.set(0)
	f.saved = union(f.live, f.kept)
	f.used = bytes.Clone(f.saved)
	f.hot.load(space.Hot)
	return f
}

// Close closes the file.
func (f *File) Close() error {
	for _, loan := range f.loans {
		_ = loan.File.Close()
	}
	return f.file.Close()
}

// Read fills dst with the blocks that pointers name, in as few reads as their
// slots allow, and returns the positions of those that are damaged. Without the
// caller's lock, a block that was replaced meanwhile looks damaged too.
func (f *File) Read(pointers []Pointer, dst []byte) (damaged []int, err error) {
	return f.read(pointers, dst, func(first uint64, count int) { f.hot.touch(first, count) }) // f is nil for an empty volume
}

func (f *File) read(pointers []Pointer, dst []byte, touch func(first uint64, count int)) (damaged []int, err error) {
	for start, end := 0, 0; start < len(pointers); start = end {
		end = start + 1
		if pointers[start].Slot == 0 {
			clear(dst[start*BlockBytes : end*BlockBytes])
			continue
		}
		slot := pointers[start].Slot
		holder := f.holder(slot)
		for end < len(pointers) && pointers[end].Slot == pointers[end-1].Slot+1 && f.holder(pointers[end].Slot) == holder {
			end++
		}
		touch(slot, end-start)
		f.reads.Time(func() {
			failpoint.Hit("volume.read")
			_, err = holder.ReadAt(dst[start*BlockBytes:end*BlockBytes], int64(slot)*BlockBytes)
		})
		if err != nil && !errors.Is(err, io.EOF) && !statefile.IsDiskFault(err) {
			return nil, fmt.Errorf("read blocks: %w", err)
		}
		for i := start; i < end; i++ {
			if !pointers[i].Matches(dst[i*BlockBytes : (i+1)*BlockBytes]) {
				damaged = append(damaged, i)
			}
		}
	}
	return damaged, nil
}

// ReadOne is Read for a single block, with damage as an error.
func (f *File) ReadOne(p Pointer, dst []byte) error {
	damaged, err := f.Read([]Pointer{p}, dst)
	if len(damaged) > 0 {
		return fmt.Errorf("read slot %d of %s: %w", p.Slot, f.file.Name(), ErrCorrupt)
	}
	return err
}

// Mend writes a good copy over a damaged block, whose slot must still be p's.
func (f *File) Mend(p Pointer, block []byte) error {
	if _, err := f.holder(p.Slot).WriteAt(block, int64(p.Slot)*BlockBytes); statefile.IsDiskFault(err) {
		return fmt.Errorf("mend block: %w: %w", ErrCorrupt, err)
	} else if err != nil {
		return fmt.Errorf("mend block: %w", err)
	}
	return nil
}

// replace stores block, padded with zeros, in place of old.
func (f *File) replace(old Pointer, block []byte) (Pointer, error) {
	if bytes.Equal(block, zeros[:len(block)]) {
		f.release(old)
		return Pointer{}, nil
	}
	if p, found := f.findBorrowed(block); found {
		f.release(old)
		return p, nil
	}
	slot := old.Slot
	if !f.fresh.has(slot) {
		slot = f.used.firstClear(f.lowestFree)
		if slot > math.MaxUint32 {
			return Pointer{}, fmt.Errorf("write blocks: %w", unix.EFBIG)
		}
		f.lowestFree = slot + 1
		f.used.set(slot)
		f.live.set(slot)
		f.fresh.set(slot)
		f.hot.move(old.Slot, slot)
		f.release(old)
	}
	if slot != f.queuedSlot+uint64(len(f.queued)/BlockBytes) || len(f.queued) >= maxQueuedBytes {
		if err := f.Drain(); err != nil {
			return Pointer{}, err
		}
		f.queuedSlot = slot
	}
	f.queued = append(append(f.queued, block...), zeros[len(block):]...)
	return Pointer{Slot: slot, Sum: xxh3.Hash(f.queued[len(f.queued)-BlockBytes:]), Born: f.Now}, nil
}

func (f *File) release(p Pointer) {
	switch {
	case p.Slot == 0 || f.borrowed.has(p.Slot):
		return
	case f.fresh.has(p.Slot):
		f.fresh.unset(p.Slot)
		f.free(p.Slot)
	case !f.kept.has(p.Slot):
		f.retiring++
	}
	f.live.unset(p.Slot)
	f.hot.move(p.Slot, 0)
}

func (f *File) free(slot uint64) {
	f.used.unset(slot)
	f.lowestFree = min(f.lowestFree, slot)
}

// Drain hands queued blocks to the kernel. Until then Read does not see them.
func (f *File) Drain() error {
	_, err := f.file.WriteAt(f.queued, int64(f.queuedSlot)*BlockBytes)
	f.dirty.Add(int64(f.queuedSlot)*BlockBytes, len(f.queued))
	f.queued = f.queued[:0]
	if err != nil {
		return fmt.Errorf("write blocks: %w", err)
	}
	return nil
}

// KeepUp has the drained blocks written behind a caller that adds many, so that little is left for Sync.
func (f *File) KeepUp() { f.dirty.KeepUp() }

// Sync makes drained blocks durable.
func (f *File) Sync() error {
	if err := f.dirty.Sync(); err != nil {
		return fmt.Errorf("sync blocks: %w", err)
	}
	return nil
}

// Freeze begins a checkpoint of the flushed trees. The caller records space with
// their roots, and calls durable once that record has replaced the last one.
func (f *File) Freeze() (space Space, durable func()) {
	f.fresh, f.retiring = nil, 0
	reached := union(f.live, f.kept)
	f.saved.add(reached)
	return Space{Used: bytes.Clone(f.live.trimmed()), Kept: bytes.Clone(f.kept.trimmed()), Hot: f.hot.save()}, func() {
		f.saved = reached
		f.reclaim()
	}
}
