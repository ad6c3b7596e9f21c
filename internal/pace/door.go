package pace

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/damage"
	"tidewell/internal/deadline"
)

// A request that has reached its app can no longer be refused, and its faults take as long as they
// take. So only as many go in as the disk can soon finish, and the others are held at the door.
// Holding needs no exact forecast: a wrong one costs a wait, not a refusal.
const (
	// nodeBacklog is the disk time that the requests inside may be expected to need. One stack may have half.
	nodeBacklog = 500 * time.Millisecond
	// This many requests of a stack, and this many stacks, go in whatever the backlog. Each process
	// waits for one page at a time, so fewer would leave the disk idle.
	leastRequests = 2
	leastStacks   = 3
	// A wake that was let in takes so many requests with it that come together, whatever the backlog: half a page is no answer.
	pageLoadRequests = 8
	// A hold leaves time for a heavy request, beside two others, to end within answerWithin. So
	// a fast disk holds for about 3 s, which outlasts an app's full collection, and a slow one for leastHold.
	answerWithin = deadline.Disk
	heavyCost    = leastStacks * 3000 * 2 * requestOverheadBytes
	leastHold    = time.Second
	// On that slow disk, a wake that was held for leastWakeHold still ends a heavy request within 5 s.
	leastWakeHold = 2 * time.Second
	// A stall makes a fast disk look slow, and refusals do not end it. So for that long after one, holds last stallHold.
	// So do those on a disk that is neither full nor too slow to page from, which wait for their own app: a refusal would free nothing.
	stallHold = 3*time.Second - recheckEvery
	// overloadedFor is how long after a refusal the stack's next requests do not join those held.
	overloadedFor = time.Second
	recheckEvery  = 10 * time.Millisecond
)

// caller is a request or a wake at the door.
type caller struct {
	stack   string
	demand  *demand
	wake    bool
	arrived time.Time
	outcome chan error
}

// AdmitWake waits until the disk has room for a sleeping stack, whose reads then go
// ahead of those that have been waited for less long. It fails with ErrBusy.
func (s *Scheduler) AdmitWake(ctx context.Context, stack string) error {
	if s == nil {
		return nil
	}
	if damage.FewDescriptors() { // the claim would spend images that cannot be woken
		return fmt.Errorf("%w: it is short of file descriptors", ErrBusy)
	}
	return s.disk.knock(ctx, stack, &caller{wake: true})
}

// Woken says that a stack is up. Chores no longer make way for its wake, unless a request follows.
func (s *Scheduler) Woken(stack string) {
	if s == nil {
		return
	}
	d := s.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if m := d.demands[stack]; m != nil && len(m.open) == 0 {
		d.board.Load().endWake(tagOf(stack))
	}
}

// AdmitRequest is AdmitWake for one request to a running stack. Call done once it has been answered.
func (s *Scheduler) AdmitRequest(ctx context.Context, stack string) (done func(), err error) {
	if s == nil {
		return nothing, nil
	}
	d, c := s.disk, &caller{}
	if err := d.knock(ctx, stack, c); err != nil {
		return nil, err
	}
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		c.demand.leave(c.arrived)
		d.board.Load().endWake(tagOf(stack))
		d.openDoor(time.Now())
	}, nil
}

func (d *disk) knock(ctx context.Context, stack string, c *caller) error {
	if held, err := d.arrive(stack, c); !held {
		return err
	}
	select {
	case err := <-c.outcome:
		return err
	case <-ctx.Done():
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	i := slices.Index(d.held, c)
	if i < 0 {
		return <-c.outcome
	}
	d.held, c.demand.held = slices.Delete(d.held, i, i+1), c.demand.held-1
	return fmt.Errorf("%w: the disk had no room before the request's deadline", ErrBusy)
}

func (d *disk) arrive(stack string, c *caller) (held bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	c.stack, c.demand, c.arrived = stack, d.demandOf(stack, now), now
	if c.wake {
		c.demand.requestCost = firstRequestCost
	}
	if d.hasRoom(c, now, func() bool { return d.isFull(now) }) {
		d.letIn(c, now)
		return false, nil
	}
	if !c.wake && c.demand.held > 0 && now.Sub(c.demand.refusedAt) < overloadedFor {
		return false, fmt.Errorf("%w: the app's earlier requests still wait for the disk", ErrBusy)
	}
	// Wakes go first, in order. Of the rest the newest does: in an overload those that are served then have not waited long.
	at := slices.IndexFunc(d.held, func(other *caller) bool { return !other.wake })
	if at < 0 {
		at = len(d.held)
	}
	c.outcome, c.demand.held, d.held = make(chan error, 1), c.demand.held+1, slices.Insert(d.held, at, c)
	if !d.rechecking {
		d.rechecking = true
		time.AfterFunc(recheckEvery, d.recheck)
	}
	return true, nil
}

func (d *disk) recheck() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.openDoor(time.Now())
	if d.rechecking = len(d.held) > 0; d.rechecking {
		time.AfterFunc(recheckEvery, d.recheck)
	}
}

// openDoor lets in those held who now have room, and refuses those who have waited too long. It needs d.mu.
func (d *disk) openDoor(now time.Time) {
	if len(d.held) == 0 {
		return
	}
	// Refusing frees a slow disk for those inside. Short processors pass with the burst, so they are waited for.
	full, longestHold := d.isFull(now), max(answerWithin-d.timeFor(heavyCost*(1-d.ownSpeed.pressure), now), leastHold)
	if full {
		d.fullAt = now
	}
	if now.Sub(d.ownSpeed.stalledAt) < stallHold || now.Sub(d.fullAt) > leastHold && d.timeFor(usualWakeCost, now) < SlowDisk {
		longestHold = max(longestHold, stallHold)
	}
	d.held = slices.DeleteFunc(d.held, func(c *caller) bool {
		waited := now.Sub(c.arrived)
		switch {
		case d.hasRoom(c, now, func() bool { return full }):
			d.letIn(c, now)
			c.outcome <- nil
			full = d.isFull(now)
		case waited >= longestHold && (!c.wake || waited >= leastWakeHold):
			c.demand.refusedAt = now
			c.outcome <- fmt.Errorf("%w: the disk had no room for %v", ErrBusy, waited.Round(time.Millisecond))
		default:
			return false
		}
		c.demand.held--
		return true
	})
}

func (d *disk) letIn(c *caller, now time.Time) {
	if m := c.demand; !c.wake {
		if m.enter(c.arrived, now); m.isWaking(now) {
			d.board.Load().beginWake(tagOf(c.stack), m.wokeAt)
		}
	} else if !m.isWaking(now) {
		m.wokeAt, m.activeAt = c.arrived, now
		d.board.Load().beginWake(tagOf(c.stack), now)
	}
}

// hasRoom is the one rule of admission: the disk can soon finish what is inside, for this stack and for the node.
// An app that works from memory needs no room, nor does a wake that has been given it.
func (d *disk) hasRoom(c *caller, now time.Time, nodeIsFull func() bool) bool {
	m, own := c.demand, d.backlogOf(c.demand, now)
	if m.isWaking(now) && len(m.open) < pageLoadRequests && (len(m.open) == 0 || c.arrived.Sub(m.open[0]) < wakeTime) {
		return true
	}
	if !c.wake && m.pending >= leastRequests && own >= requestOverheadBytes && d.timeFor(own, now) > nodeBacklog/2 {
		return false
	}
	return m.isWaking(now) || !c.wake && m.requestCost+own < requestOverheadBytes || !nodeIsFull()
}

func (d *disk) isFull(now time.Time) bool {
	cost, stacks := d.backlog(now)
	return stacks >= leastStacks && d.timeFor(cost, now) > nodeBacklog
}

// backlog returns the cost that all requests inside are expected to have left, and how many stacks share it. It needs d.mu.
func (d *disk) backlog(now time.Time) (cost float64, stacks int) {
	for _, m := range d.demands {
		if left := d.backlogOf(m, now); left >= requestOverheadBytes {
			cost, stacks = cost+left, stacks+1
		}
	}
	return cost, stacks
}

// backlogOf is nothing for a stack whose memory a quick disk is loading. That ends its faults however many requests
// come, and makes way for the others' meanwhile. See journal/design/door-beside-loads.md.
func (d *disk) backlogOf(m *demand, now time.Time) float64 {
	if left := m.backlog(now); m.feeds == 0 && now.Sub(m.fedAt) > restingAfter || !d.streamsAreQuick(now) {
		return left
	}
	return 0
}

// streamsAreQuick does not blame the disk for short processors, unless it hangs.
func (d *disk) streamsAreQuick(now time.Time) bool {
	d.account(now)
	return now.Sub(d.ownSpeed.stalledAt) > stallTime && d.streams.timeFor((1<<20)*(1-d.ownSpeed.pressure), now) < cappedMB
}
