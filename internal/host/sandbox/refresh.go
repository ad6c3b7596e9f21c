package sandbox

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/wait"
)

// A running cell sees a change to the system's folders after refreshGap, or after heldGap if it holds that file or has looked it up while idle.
// The node's copy of /etc follows it after etcGap.
const refreshGap, heldGap, etcGap = time.Second, 10 * time.Second, 10 * time.Second

// optGap is how often /opt is searched though no folder that should hold a link to it has changed.
const optGap = 5 * time.Minute

// refresher looks at all of a factory's boxes in turn on each beat. A timer for each would wake as many threads.
type refresher struct {
	boxes sync.Map // of *Box
	runs  atomic.Bool
}

// freshness is what a box's looks remember.
type freshness struct {
	isIdle atomic.Pointer[func() bool] // see IdleWhile

	mu       sync.Mutex // held, before files.mu, by a look, which uses the factory
	isClosed bool
	closeAt  time.Time // of the last close look
	seen     ownChanges
	hasOlder bool // the node's own folders have changed under it, and what was held then may be let go at any time
}

// ownChanges counts those of the folders that the node itself keeps for the cells.
type ownChanges struct{ shared, etc int64 }

// IdleWhile gives the box a test, which must not block, of whether its programs have nothing to do.
func (b *Box) IdleWhile(isIdle func() bool) { b.files.fresh.isIdle.Store(&isIdle) }

// keepFresh refreshes the views from now on. Nothing tells an overlay of a change beneath it.
func (b *Box) keepFresh() {
	f := &b.files
	f.fresh.closeAt, f.fresh.seen = time.Now(), ownChanges{f.current().changes, b.factory.etc.changes.Load()}
	time.AfterFunc(refreshGap, func() { // not on the beat, which could fall within the wake
		f.mu.RLock()
		f.refreshViews()
		f.mu.RUnlock()
		b.factory.refresher.add(b)
	})
}

func (r *refresher) add(b *Box) {
	r.boxes.Store(b, nil)
	if !r.runs.Swap(true) {
		time.AfterFunc(wait.Beat(refreshGap), r.beat)
	}
}

func (r *refresher) beat() {
	for b := range r.boxes.Range {
		if !b.(*Box).look() {
			r.boxes.Delete(b)
		}
	}
	r.runs.Store(false)
	for b := range r.boxes.Range {
		r.add(b.(*Box))
		return
	}
}

// look reports false once the box is closed. It waits for nothing that a tenant can hold up, and skips a box that is busy.
func (b *Box) look() (isOpen bool) {
	f := &b.files
	if !f.fresh.mu.TryLock() {
		return true
	} else if f.fresh.isClosed {
		f.fresh.mu.Unlock()
		return false
	}
	b.factory.followMachine()
	changes := ownChanges{b.factory.shared.changes.Load(), b.factory.etc.changes.Load()}
	if changed := changes != f.fresh.seen; changed || time.Since(f.fresh.closeAt) >= heldGap {
		f.fresh.closeAt, f.fresh.seen, f.fresh.hasOlder = time.Now(), changes, f.fresh.hasOlder || changed
		go b.lookClosely()
		return true
	}
	defer f.fresh.mu.Unlock()
	if isIdle := f.fresh.isIdle.Load(); (isIdle == nil || !(*isIdle)()) && f.mu.TryRLock() {
		defer f.mu.RUnlock()
		f.refreshOverlays(false)
	}
	return true
}

// lookClosely takes the lock of the freshness over.
func (b *Box) lookClosely() {
	f := &b.files
	defer f.fresh.mu.Unlock()
	if err := b.coverReplaced(); err != nil {
		b.factory.opts.Logger.Warn("an app may miss an update until its next sleep", "error", err)
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.refreshOverlays(false); f.fresh.hasOlder {
		f.refreshOverlays(true)
	}
}

// followMachine looks at the machine's files once for all the boxes of a beat.
func (f *Factory) followMachine() {
	f.following.Lock()
	defer f.following.Unlock()
	if time.Since(f.followed) > refreshGap/2 {
		f.followed = time.Now()
		f.updateEtc(etcGap)
		f.reshare(optGap)
	}
}

func (f *files) refreshViews() {
	f.refreshOverlays(false)
	f.refreshOverlays(true)
}

// refreshOverlays takes those over the machine's folders, or else those over the node's own, whose changes it counts.
func (f *files) refreshOverlays(nodesOwn bool) {
	for _, v := range f.views {
		for _, o := range v.overlays[1:] { // the root's files never change
			if nodesOwn == (o.dir == optDir && v.ownOpt) {
				refreshOverlay(o.mount)
			}
		}
	}
	for cell := range f.releases {
		if nodesOwn && cell.view != nil {
			refreshOverlay(int(cell.etc.Fd()))
		}
	}
}
