package pager

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tidewell/internal/engine/image"
	"tidewell/internal/engine/policy"
	"tidewell/internal/pace"
)

// portionBlocks are loaded at a time: a read or two, and about a millisecond of a core.
const portionBlocks = 256

// feed loads what has been ordered for a store, while its process goes on. It looks what a portion lacks only when
// that has its turn, so orders may overlap. And it goes on from the latest fault, where the next is likeliest.
// See journal/design/one-feed.md.
type feed struct {
	warned atomic.Bool

	mu       sync.Mutex // guards the fields below
	portions []order    // by position
	left     int        // of those, how many are ordered
	next     int
	workers  int
	booking  *pace.Booking // of the rest
	rest     order         // follows the portions, for the pages that lie in no layer
}

// order says what to load, and through which space. The zero value asks for nothing.
type order struct {
	*destination
	class   pace.Class // the same for all of a feed
	andData bool       // not only the skeleton
}

type destination struct {
	space *space
	place
}

// add orders the positions. If that is all of the store, the pages that have no position follow.
func (f *feed) add(positions policy.Range, o order, isRest bool) {
	p := o.space.pager
	end := 0
	for _, r := range p.runsOf(o.store) {
		end = max(end, r.positions().End)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.portions == nil {
		f.portions = make([]order, (end+portionBlocks-1)/portionBlocks)
	}
	for i := positions.Start / portionBlocks; i < len(f.portions) && i*portionBlocks < positions.End; i++ {
		if f.portions[i].destination == nil {
			f.left++
		}
		f.portions[i] = order{o.destination, o.class, o.andData || f.portions[i].andData}
	}
	if isRest {
		if f.rest = o; o.class < pace.Load && f.booking == nil { // the background takes its time
			f.booking = p.opts.Pace.BookLoad(p.sizeOf(o.store.pendingIn(o.limit)))
		}
	}
	for ; f.workers < min(max(f.left, 1), feeders(o.class)); f.workers++ {
		p.tasks.Go(func() { f.work(p) })
	}
}

// feeders is how many portions are under way, so that some are read while others are unpacked.
func feeders(class pace.Class) int {
	if class >= pace.Load {
		return max(image.BesideCores()/3, 1)
	}
	return image.BesideCores() + 4
}

// follow notes a fault.
func (f *feed) follow(position int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.next = position / portionBlocks
}

// take returns the next portion. If there is none the worker has ended, and the last is handed the rest and its booking.
func (f *feed) take() (_ policy.Range, _ order, _ *pace.Booking, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.left == 0 {
		if f.workers--; f.workers > 0 {
			return policy.Range{}, order{}, nil, false
		}
		rest, booking := f.rest, f.booking
		f.rest, f.booking = order{}, nil
		return policy.Range{}, rest, booking, false
	}
	for f.next %= len(f.portions); f.portions[f.next].destination == nil; {
		f.next = (f.next + 1) % len(f.portions)
	}
	o := f.portions[f.next]
	f.portions[f.next], f.left = order{}, f.left-1
	return policy.Around(f.next*portionBlocks, portionBlocks), o, f.booking, true
}

// drop forgets all orders.
func (f *feed) drop() {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.portions)
	f.left, f.rest = 0, order{}
}

// work leaves pending what cannot be read: the tree may never need it.
func (f *feed) work(p *Pager) {
	for more := true; more; {
		var err error
		positions, o, booking, ok := f.take()
		if more = ok; !more {
			booking.End()
			positions = policy.Range{End: math.MaxInt}
		}
		switch {
		case o.destination == nil || o.store.forecast.hasUnreadable(positions):
		case more:
			err = o.load(positions, booking)
		default:
			err = p.stream(o.class, o.space, o.object, o.limit)
		}
		if errors.Is(err, image.ErrUnusable) {
			if f.warned.CompareAndSwap(false, true) {
				slog.Warn("could not load all of an image ahead", "stack", p.opts.Stack, "error", err)
			}
			if more {
				o.store.forecast.noteUnreadable(positions)
			}
		} else if err != nil {
			f.drop()
		}
	}
}

// load brings what the order wants at the positions.
func (o order) load(positions policy.Range, booking *pace.Booking) error {
	p := o.space.pager
	var wants []image.Want
	for _, r := range p.pagesIn(positions, o.place) {
		for e := range o.store.pending(r) {
			parts := slices.Values([]image.Extent{e})
			if !o.andData {
				parts = p.image.Packed(e)
			}
			for part := range parts {
				wants = append(wants, image.Want{Extent: part})
			}
		}
	}
	return p.image.LoadBeside(p.ctx, o.class, wants, o.space.putter(o.class, o.object, booking))
}
