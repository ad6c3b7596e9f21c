package pace

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Wakes that share too few processors all end after their visitors have been refused, and each must then be saved again.
// So while restores are slow only a few wakes are under way, and the others wait ahead of their claims, where a refusal
// costs nothing. See journal/design/crowded-wakes.md.
const (
	// While restores take slowRestore or more, only as many wakes are under way as restores may be. At half that time, twice as many.
	slowRestore = 400 * time.Millisecond
	// A wake that has waited begins only with the usual time of one left, or else with mostMargin.
	mostMargin = 3 * time.Second
	// For lateFirstFor after a refusal the newest goes first, which has the most time left.
	lateFirstFor  = 10 * time.Second
	wakesAveraged = 8
)

// crowd is the wakes that visitors wait for.
type crowd struct {
	restores *jobQueue

	mu        sync.Mutex              // guards the fields below, and the turns
	underWay  map[string]*crowdedWake // by stack
	held      []*WakeTurn             // oldest first
	usual     time.Duration           // of a wake
	refusedAt time.Time
}

type crowdedWake struct {
	began    time.Time
	visitors int
}

// WakeTurn is one visitor's part in a wake, from before the claim until the stack is up. A nil one does nothing.
type WakeTurn struct {
	crowd    *crowd
	stack    string
	deadline time.Time     // its visitor's
	granted  chan struct{} // nil unless it is held
	isIn     bool
}

// WakeTurn returns one that has yet to Begin. End it.
func (s *Scheduler) WakeTurn(stack string, deadline time.Time) *WakeTurn {
	if s == nil {
		return nil
	}
	return &WakeTurn{crowd: &s.crowd, stack: stack, deadline: deadline}
}

// Begin waits while the node is crowded. It fails with ErrBusy once the wake would end after its visitor's deadline.
func (t *WakeTurn) Begin(ctx context.Context) error {
	if t == nil {
		return nil
	}
	c := t.crowd
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.grant(); t.isIn {
		return nil
	} else if c.hasRoomFor(t.stack) {
		c.letIn(t)
		return nil
	}
	t.granted, c.held = make(chan struct{}), append(c.held, t)
	tooLate := time.NewTimer(time.Until(t.deadline) - min(c.usual, mostMargin))
	defer tooLate.Stop()
	c.mu.Unlock()
	select {
	case <-t.granted:
	case <-tooLate.C:
	case <-ctx.Done():
	}
	if c.mu.Lock(); t.isIn {
		return nil
	}
	if c.held = slices.DeleteFunc(c.held, func(other *WakeTurn) bool { return other == t }); ctx.Err() == nil {
		c.refusedAt = time.Now()
	}
	return fmt.Errorf("%w: its wakes take about %v each, and others are ahead", ErrBusy, c.usual.Round(time.Millisecond))
}

// Join takes part in the stack's wake, if one is under way. That then keeps its turn though whoever began it has given up.
func (t *WakeTurn) Join() {
	if t == nil {
		return
	}
	t.crowd.mu.Lock()
	defer t.crowd.mu.Unlock()
	if !t.isIn && t.crowd.underWay[t.stack] != nil {
		t.crowd.letIn(t)
	}
}

// End gives the turn up, if it has begun. It may begin again.
func (t *WakeTurn) End() {
	if t == nil || !t.isIn { // only Begin lets another goroutine change that
		return
	}
	c := t.crowd
	c.mu.Lock()
	defer c.mu.Unlock()
	t.isIn = false
	w := c.underWay[t.stack]
	if w.visitors--; w.visitors == 0 {
		delete(c.underWay, t.stack)
		c.usual += (time.Since(w.began) - c.usual) / wakesAveraged
		c.grant()
	}
}

// The methods below need c.mu.

// hasRoomFor goes by the time of restores, since that of whole wakes may be spent on one stack's replicas or on its app.
func (c *crowd) hasRoomFor(stack string) bool {
	slowness := min(c.restores.slowness(), slowRestore)
	return c.underWay[stack] != nil || time.Duration(len(c.underWay))*slowness < time.Duration(c.restores.slots)*slowRestore
}

func (c *crowd) letIn(t *WakeTurn) {
	if c.underWay[t.stack] == nil {
		c.underWay[t.stack] = &crowdedWake{began: time.Now()}
	}
	t.isIn = true
	c.underWay[t.stack].visitors++
}

func (c *crowd) grant() {
	for len(c.held) > 0 {
		next := c.held[0]
		if time.Since(c.refusedAt) < lateFirstFor {
			next = c.held[len(c.held)-1]
		}
		if !c.hasRoomFor(next.stack) {
			return
		}
		c.held = slices.DeleteFunc(c.held, func(t *WakeTurn) bool {
			if t.stack == next.stack {
				c.letIn(t)
				close(t.granted)
			}
			return t.isIn
		})
	}
}

// expectedWait takes the lock itself.
func (c *crowd) expectedWait() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hasRoomFor("") {
		return 0
	}
	return c.usual * time.Duration(len(c.held)+1) / time.Duration(c.restores.slots)
}
