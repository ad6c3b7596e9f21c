package pager

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/wait"
)

const (
	// holdFor is how long after a wake pages are held back.
	holdFor = 10 * time.Second
	// A pause this long ends a burst of faults. The first burst is taken to be the first answer's.
	burstPause = 100 * time.Millisecond

	// How many pages a wake notes in its first burst, and after it. More is a collection, a scan or
	// a long day's traffic.
	maxEarlyPages = 4096
	maxLatePages  = 4096
	// maxScannedPages replaces those for pages that come several to a fault, and so are cheap to miss.
	maxScannedPages = 768
	// maxHeldPages bounds the memory that held-back pages take.
	maxHeldPages = 8192
)

// watch follows a wake's faults, over the whole tree.
type watch struct {
	bursts      atomic.Int64 // that are over
	lastFault   atomic.Int64 // the end of the latest, in nanoseconds since epoch; 0 until Resumed
	early, late atomic.Int64 // pages noted
	pagesAround atomic.Int64 // installed around the faults of this burst
	shelfHits   atomic.Int64 // faults of this burst
	heldPages   atomic.Int64 // offered to holdBack
	epoch       time.Time
	holdOver    chan struct{} // closed, under mu, once nothing is held back any more

	mu    sync.Mutex // guards timer
	timer *time.Timer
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

// Resumed says that the tree runs. Its faults shape the next working set.
func (p *Pager) Resumed() {
	w := &p.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		w.lastFault.Store(int64(time.Since(w.epoch)))
		w.timer = time.AfterFunc(holdFor, p.stopHolding)
	}
}

// tick counts a fault that began at that time, and has just been read, into a burst.
func (w *watch) tick(began time.Time) {
	if last := w.lastFault.Load(); last != 0 {
		if began.Sub(w.epoch)-time.Duration(last) > burstPause {
			w.bursts.Add(1)
			w.pagesAround.Store(0)
			w.shelfHits.Store(0)
		}
		w.lastFault.Store(int64(time.Since(w.epoch)))
	}
}

// noteFault records the pages that a fault is about to bring in.
func (p *Pager) noteFault(u *usage, r pageRange) {
	early, noted, most := p.noteAllowance()
	u.mu.Lock()
	defer u.mu.Unlock()
	if early && u.held[r.Start] == nil {
		u.unforeseen++
	}
	if r.count() >= scanPagesBehind && !p.untaught {
		most = maxScannedPages
	}
	if !u.breadth.Broad && noted.Load()+int64(r.count()) > most {
		return
	}
	noted.Add(int64(r.count()))
	for page := r.Start; page < r.End; page++ {
		u.faulted[page] = u.faulted[page] || early
	}
}

// noteAllowance returns which part of the wake this is, how many pages it has noted, and how many it may.
func (p *Pager) noteAllowance() (early bool, noted *atomic.Int64, most int64) {
	if p.watch.bursts.Load() > 0 {
		return false, &p.watch.late, maxLatePages
	}
	return true, &p.watch.early, maxEarlyPages
}

// holdBack keeps a copy of some pages for their faults, and reports false if it is too late or too many.
func (p *Pager) holdBack(u *usage, page uint64, content []byte) bool {
	w, pages := &p.watch, int64(len(content)/pageSize)
	if wait.Closed(w.holdOver) || w.heldPages.Add(pages)-pages >= maxHeldPages {
		return false
	}
	content = bytes.Clone(content)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.held == nil { // the hold has ended meanwhile
		return false
	}
	for ; len(content) > 0; page, content = page+1, content[pageSize:] {
		u.held[page] = content[:pageSize]
	}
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

func (p *Pager) stopHolding() {
	w := &p.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	if wait.Closed(w.holdOver) {
		return
	}
	close(w.holdOver)
	if w.timer != nil {
		w.timer.Stop()
	}
	for _, st := range p.stores {
		st.usage.mu.Lock()
		st.usage.held = nil
		st.usage.mu.Unlock()
	}
}
