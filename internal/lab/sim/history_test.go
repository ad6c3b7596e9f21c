package sim_test

import (
	"maps"
	"slices"
	"sync"

	"tidewell/internal/lab/sim"
)

// history checks a list that only grows, against what its clients were told.
type history struct {
	world *sim.World

	mu      sync.Mutex
	lastID  int
	known   map[int]int // the item at each position that a client has been told of
	length  int         // the least that the list can hold by now
	acks    int
	refused map[int]bool
}

func newHistory(w *sim.World) *history {
	return &history{world: w, known: map[int]int{}, refused: map[int]bool{}}
}

// newItem returns a number that was never written before.
func (h *history) newItem() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastID++
	return h.lastID
}

// floor is called before a read or a write begins. Its result must reflect that many items.
func (h *history) floor() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.length
}

// learn needs h.mu.
func (h *history) learn(position, item int) {
	if earlier, ok := h.known[position]; ok && earlier != item {
		h.world.Failf("lost write: position %d held item %d, and now holds %d", position, earlier, item)
	}
	if h.refused[item] {
		h.world.Failf("item %d was refused, and yet is at position %d", item, position)
	}
	h.known[position], h.length = item, max(h.length, position+1)
}

func (h *history) acknowledged(floor, position, item int) {
	h.world.Notef("item %d is acknowledged at %d", item, position)
	h.mu.Lock()
	defer h.mu.Unlock()
	if position < floor {
		h.world.Failf("lost write: item %d went to position %d of a list that had %d items", item, position, floor)
	}
	h.acks++
	h.learn(position, item)
}

// refuse records that a client was told that its item will never be written.
func (h *history) refuse(item int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.refused[item] = true
}

func (h *history) read(floor int, list []int) {
	h.world.Notef("a read sees %d items", len(list))
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(list) < floor {
		h.world.Failf("stale read: %d items, of a list that had %d", len(list), floor)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(list)))) != len(list) {
		h.world.Failf("an item was written twice: %v", list)
	}
	for position, item := range list {
		h.learn(position, item)
	}
}

func (h *history) wasTold(position, item int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.known[position] == item
}

// forgetFrom excuses the loss of the items from a position on, and reports whether there were any.
func (h *history) forgetFrom(position int) (forgot bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.known, func(at, _ int) bool { return at >= position })
	forgot, h.length = position < h.length, min(h.length, position)
	return forgot
}

func (h *history) count() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.acks
}
