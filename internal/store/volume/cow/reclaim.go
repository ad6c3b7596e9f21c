package cow

import (
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tidewell/internal/store/statefile"
)

const (
	// Shorter free runs stay allocated on the host, where they are cheaper to fill again.
	minPunchSlots = 64
	// Snapshots are revoked once what only they keep is this many times what the disk has left.
	mostPinnedPerFree = 4
)

// Pin keeps the trees of one moment readable.
type Pin struct {
	slots   bitmap
	revoked atomic.Bool
}

// Revoked reports whether the pin was ended to make room. From then on its blocks may look damaged.
func (p *Pin) Revoked() bool { return p.revoked.Load() }

// Pin keeps the flushed trees readable as they are now, and the kept ones, until Unpin.
func (f *File) Pin() *Pin {
	f.fresh = nil
	pin := &Pin{slots: union(f.live, f.kept)}
	f.pins = append(f.pins, pin)
	return pin
}

// Unpin may be repeated.
func (f *File) Unpin(pin *Pin) {
	f.pins = slices.DeleteFunc(f.pins, func(p *Pin) bool { return p == pin })
	f.reclaim()
}

// RevokePins ends every pin, and frees nothing.
func (f *File) RevokePins() {
	for _, pin := range f.pins {
		pin.revoked.Store(true)
	}
}

// RetiringBytes returns what is no longer in use, but stays on the disk until the next checkpoint.
func (f *File) RetiringBytes() int64 { return f.retiring * BlockBytes }

// reclaim frees the retired slots that nothing reaches.
func (f *File) reclaim() {
	unneeded := f.used.without(union(f.live, f.saved, f.kept, f.borrowed, f.lent))
	pinnedBytes := unneeded.sizeBytes()
	for _, pin := range f.pins {
		unneeded = unneeded.without(pin.slots)
	}
	freed := unneeded.slots()
	for _, slot := range freed {
		f.free(slot)
	}
	f.giveBack(freed)
	if f.crowdsTheDisk(pinnedBytes - unneeded.sizeBytes()) {
		f.pins[0].revoked.Store(true)
		f.Unpin(f.pins[0])
	}
}

func (f *File) crowdsTheDisk(pinnedBytes int64) bool {
	if pinnedBytes == 0 {
		return false
	}
	free, err := statefile.FreeBytes(f.file.Name())
	return err == nil && pinnedBytes > mostPinnedPerFree*free
}

// Trim gives the host back what no checkpoint names, such as the blocks of a diff that failed.
// Call it only on a File that was just opened, and whose checkpoint is durable.
func (f *File) Trim() {
	var free []uint64
	for slot := range uint64(len(f.used)) * 8 {
		if !f.used.has(slot) {
			free = append(free, slot)
		}
	}
	f.giveBack(free)
}

// giveBack returns long runs of free slots, and the file's free end, to the host. That may fail, which costs only space.
func (f *File) giveBack(free []uint64) {
	eachRun(free, 0, func(first, count uint64) {
		if count >= minPunchSlots {
			punch(f.file, first, count)
		}
	})
	end := int64(len(f.used.trimmed())) * 8 * BlockBytes
	if info, err := f.file.Stat(); err == nil && info.Size() > end+minPunchSlots*BlockBytes {
		_ = f.file.Truncate(end)
	}
}

func punch(file *os.File, first, count uint64) {
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(first)*BlockBytes, int64(count)*BlockBytes)
}

// eachRun sorts slots and calls fn for each run of them, bridging gaps of up to maxGap.
func eachRun(slots []uint64, maxGap uint64, fn func(first, count uint64)) {
	slices.Sort(slots)
	for start, end := 0, 0; start < len(slots); start = end {
		for end = start + 1; end < len(slots) && slots[end] <= slots[end-1]+1+maxGap; {
			end++
		}
		fn(slots[start], slots[end-1]-slots[start]+1)
	}
}
