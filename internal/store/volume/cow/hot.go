package cow

import (
	"maps"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	hotSlotsPerWake = 256 // what is read later than this is not on a wake's path
	hotWakes        = 3   // a slot is forgotten after this many wakes that did not read it
	warmGapSlots    = 2   // one longer read is cheaper than two
)

// HotSlot is a slot that a recent wake read early on.
type HotSlot struct {
	_        struct{} `cbor:",toarray"`
	Slot     uint64
	AgeWakes uint8
}

// hotList learns which slots to read ahead. It follows a block when that moves.
type hotList struct {
	mu      sync.Mutex
	ages    map[uint64]uint8
	learned int // in this wake
}

func (h *hotList) load(slots []HotSlot) {
	h.ages = make(map[uint64]uint8, len(slots))
	for _, s := range slots {
		h.ages[s.Slot] = s.AgeWakes
	}
}

func (h *hotList) save() []HotSlot {
	h.mu.Lock()
	defer h.mu.Unlock()
	slots := make([]HotSlot, 0, len(h.ages))
	for slot, age := range h.ages {
		slots = append(slots, HotSlot{Slot: slot, AgeWakes: age})
	}
	return slots
}

func (h *hotList) touch(first uint64, count int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for slot := first; slot < first+uint64(count) && h.learned < hotSlotsPerWake; slot++ {
		if age, ok := h.ages[slot]; !ok || age > 0 {
			h.ages[slot] = 0
			h.learned++
		}
	}
}

// move notes that the block in from now lives in to, or nowhere if that is 0.
func (h *hotList) move(from, to uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if age, ok := h.ages[from]; ok {
		delete(h.ages, from)
		if to != 0 {
			h.ages[to] = age
		}
	}
}

// beginWake ages the list and returns the slots to read ahead.
func (h *hotList) beginWake() []uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	slots := slices.Collect(maps.Keys(h.ages))
	for _, slot := range slots {
		if h.ages[slot]++; h.ages[slot] >= hotWakes {
			delete(h.ages, slot)
		}
	}
	h.learned = 0
	return slots
}

// Warm marks the start of a wake. In the background, it asks the kernel for all
// that recent wakes read, at once, so that a walk down the trees does not wait
// for the disk at every step.
func (f *File) Warm() {
	slots := f.hot.beginWake()
	go func() {
		byHolder := map[*os.File][]uint64{}
		for _, slot := range slots {
			holder := f.holder(slot)
			byHolder[holder] = append(byHolder[holder], slot)
		}
		for holder, slots := range byHolder {
			readAhead(holder, slots)
		}
	}()
}

func readAhead(file *os.File, slots []uint64) {
	conn, err := file.SyscallConn()
	if err != nil {
		return
	}
	_ = conn.Control(func(fd uintptr) {
		eachRun(slots, warmGapSlots, func(first, count uint64) {
			_ = unix.Fadvise(int(fd), int64(first)*BlockBytes, int64(count)*BlockBytes, unix.FADV_WILLNEED)
		})
	})
}
