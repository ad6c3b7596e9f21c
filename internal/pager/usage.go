package pager

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/image"
)

const (
	// watchFor is how long after a wake faults are noted, and pages held back.
	watchFor = 2 * time.Second
	// A pause this long ends the first burst of faults, which is taken to be the first answer's.
	burstPause = 100 * time.Millisecond

	// How many pages a wake notes. More than this is a collection or a scan, not a request.
	maxEarlyPages = 768
	maxFirstPages = 4096 // early ones, while nothing is installed
	maxLatePages  = 1024
	// maxHeldPages bounds the memory that held-back pages take.
	maxHeldPages = 12288
)

// watch follows the first moments of a wake, over the whole tree.
type watch struct {
	on          atomic.Bool
	burstOver   atomic.Bool
	lastFault   atomic.Int64 // the end of the latest, in nanoseconds since epoch; 0 until Resumed
	early, late atomic.Int64 // pages noted
	epoch       time.Time

	mu        sync.Mutex // guards the fields below
	timer     *time.Timer
	buffers   []image.Pages // behind every usage.held
	heldPages int
}

// usage is what this wake has shown about a store's pages.
type usage struct {
	breadth breadth // from the image; never changed

	mu         sync.Mutex        // guards the fields below
	faulted    map[uint64]bool   // true if in the first burst
	held       map[uint64][]byte // pages that were read but not installed
	misses     map[uint64]uint8  // faults that went to the disk, by neighbourhood
	lastMiss   uint64
	unforeseen int // faults of the first burst on pages that were not held back
}

func newUsage() *usage {
	return &usage{faulted: map[uint64]bool{}, held: map[uint64][]byte{}, misses: map[uint64]uint8{}}
}

// Resumed says that the tree runs. Faults of the next moments shape the next working set.
func (p *Pager) Resumed() {
	w := &p.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		w.lastFault.Store(int64(time.Since(w.epoch)))
		w.timer = time.AfterFunc(watchFor, p.stopWatching)
	}
}

// noteFault records the pages that a fault, which began at that time, is about to bring in.
func (p *Pager) noteFault(u *usage, r pageRange, began time.Time) {
	w := &p.watch
	if !w.on.Load() {
		return
	}
	if last := w.lastFault.Load(); last != 0 {
		if began.Sub(w.epoch)-time.Duration(last) > burstPause {
			w.burstOver.Store(true)
		}
		w.lastFault.Store(int64(time.Since(w.epoch)))
	}
	early, noted, most := p.noteAllowance()
	u.mu.Lock()
	defer u.mu.Unlock()
	if early && u.held[r.Start] == nil {
		u.unforeseen++
	}
	if !u.breadth.Broad && noted.Add(int64(r.count())) > most {
		return
	}
	for page := r.Start; page < r.End; page++ {
		u.faulted[page] = u.faulted[page] || early
	}
}

// noteAllowance returns which part of the wake this is, how many pages it has noted, and how many it may.
func (p *Pager) noteAllowance() (early bool, noted *atomic.Int64, most int64) {
	switch {
	case p.watch.burstOver.Load():
		return false, &p.watch.late, maxLatePages
	case p.untaught:
		return true, &p.watch.early, maxFirstPages
	}
	return true, &p.watch.early, maxEarlyPages
}

// holdBack takes over a batch, if the wake is still watched. usageOf gives the owner of each range.
func (p *Pager) holdBack(b batch, usageOf func(i int) *usage) bool {
	w := &p.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.on.Load() || w.heldPages >= maxHeldPages {
		return false
	}
	w.buffers, w.heldPages = append(w.buffers, b.Pages), w.heldPages+b.CapacityPages()
	_ = b.each(func(i int, page uint64, content []byte) error {
		u := usageOf(i)
		u.mu.Lock()
		defer u.mu.Unlock()
		for ; len(content) > 0; page, content = page+1, content[pageSize:] {
			u.held[page] = content[:pageSize]
		}
		return nil
	})
	return true
}

// appendHeld appends the held-back pages at the start of r.
func (u *usage) appendHeld(content []byte, r pageRange) []byte {
	u.mu.Lock()
	defer u.mu.Unlock()
	for page := r.Start; page < r.End && u.held[page] != nil; page++ {
		content = append(content, u.held[page]...)
	}
	return content
}

func (p *Pager) stopWatching() {
	w := &p.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	w.on.Store(false)
	if w.timer != nil {
		w.timer.Stop()
	}
	for _, st := range p.stores {
		st.usage.mu.Lock()
		st.usage.held = nil
		st.usage.mu.Unlock()
	}
	for _, pages := range w.buffers {
		pages.Release()
	}
	w.buffers = nil
}
