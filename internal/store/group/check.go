package group

import (
	"cmp"
	"container/heap"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wire"
)

// A dormant group has no timer, so something else must finish what it left
// undone. A host keeps a list of the groups that may differ between their
// members, and compares each with them, without loading it, until they agree.
// A group joins the list when it is made, destroyed or damaged, when it unloads
// with a straggler or loses a member, and when the node of any member starts. While all is
// well the list is empty and its one timer is off.

const (
	firstCheckDelay = time.Second
	maxCheckDelay   = 20 * time.Second
	// A node that is no member any more is usually dead. If not, it checks by itself when it restarts.
	maxFarewellDelay = 5 * time.Minute
	farewellPatience = 24 * time.Hour

	// At most checkBatch checks begin in each checkInterval.
	checkBatch    = 8
	checkInterval = 50 * time.Millisecond
)

type check struct {
	id       ID
	place    int // in checks.waiting, unless it is running
	dueAt    time.Time
	delay    time.Duration
	running  bool
	again    bool                  // something happened while it ran
	farewell map[peer.ID]time.Time // nodes to tell that they are out, and since when
}

// checkHeap has the check that is due first on top.
type checkHeap []*check

func (h *checkHeap) Len() int { return len(*h) }

func (h *checkHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return cmp.Or(a.dueAt.Compare(b.dueAt), cmp.Compare(a.id, b.id)) < 0
}

func (h *checkHeap) Swap(i, j int) {
	all := *h
	all[i], all[j] = all[j], all[i]
	all[i].place, all[j].place = i, j
}

func (h *checkHeap) Push(c any) {
	c.(*check).place = len(*h)
	*h = append(*h, c.(*check))
}

func (h *checkHeap) Pop() any {
	end := len(*h) - 1
	last := (*h)[end]
	*h = slices.Delete(*h, end, end+1)
	return last
}

type checks struct {
	host *Host

	mu         sync.Mutex
	pending    map[ID]*check
	waiting    checkHeap
	lives      map[peer.ID]uint64    // the latest that each node has named
	unanswered map[peer.ID]time.Time // when any group last asked a node that has left it
	wakeAt     time.Time
	cancel     func()
}

func (cs *checks) count() int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return len(cs.pending)
}

func (cs *checks) sweep(ids []ID) {
	for _, id := range ids {
		cs.add(id)
	}
}

// noteLife lists the groups that are shared with a node which has restarted. It checks
// those that it finds on its disk, but cannot miss one that it has lost.
func (cs *checks) noteLife(node peer.ID, life uint64) {
	cs.mu.Lock()
	last := cs.lives[node]
	cs.lives[node] = life
	cs.mu.Unlock()
	if last != 0 && last != life {
		cs.addShared(node, math.MaxInt)
	}
}

// addShared lists up to most of the groups that have the node, and on the way those whose members are not known.
func (cs *checks) addShared(node peer.ID, most int) {
	cs.host.spawn(func() {
		for _, s := range cs.host.allSlots() {
			if most == 0 {
				return
			}
			s.mu.Lock()
			if status, known := s.status(); s.onDisk && (!known || status.Members.Has(node)) {
				if cs.add(s.id); known {
					most--
				}
			}
			s.mu.Unlock()
		}
	})
}

// add lists a group, with any nodes that have left it.
func (cs *checks) add(id ID, departed ...peer.ID) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	now := cs.host.opts.Scheduler.Now()
	c := cs.pending[id]
	if c == nil {
		c = &check{id: id, farewell: map[peer.ID]time.Time{}}
		cs.pending[id] = c
		heap.Push(&cs.waiting, c)
	}
	if c.delay == 0 || c.delay > maxCheckDelay || len(departed) > 0 {
		c.delay, c.dueAt = firstCheckDelay, now.Add(firstCheckDelay)
		if !c.running {
			heap.Fix(&cs.waiting, c.place)
		}
	}
	for _, node := range departed {
		c.farewell[node] = now
	}
	c.again = true
	cs.wake(c.dueAt)
}

// wake has run called no later than at. The caller holds cs.mu.
func (cs *checks) wake(at time.Time) {
	if cs.host.ctx.Err() != nil || !cs.wakeAt.IsZero() && !at.Before(cs.wakeAt) {
		return
	}
	if cs.cancel != nil {
		cs.cancel()
	}
	cs.wakeAt, cs.cancel = at, cs.host.opts.Scheduler.After(at.Sub(cs.host.opts.Scheduler.Now()), cs.run)
}

func (cs *checks) stop() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.cancel != nil {
		cs.cancel()
	}
}

func (cs *checks) run() {
	cs.mu.Lock()
	now := cs.host.opts.Scheduler.Now()
	cs.wakeAt = time.Time{}
	var begins []func()
	for len(cs.waiting) > 0 {
		c := cs.waiting[0]
		if c.dueAt.After(now) || len(begins) == checkBatch {
			cs.wake(now.Add(max(c.dueAt.Sub(now), checkInterval)))
			break
		}
		if c.dueAt = cs.leaveToOthers(c, now); c.dueAt.After(now) {
			heap.Fix(&cs.waiting, 0)
			continue
		}
		heap.Pop(&cs.waiting)
		for node := range c.farewell {
			cs.unanswered[node] = now
		}
		c.running, c.again = true, false
		farewell := slices.Sorted(maps.Keys(c.farewell))
		begins = append(begins, func() { cs.begin(cs.host.find(c.id), farewell) })
	}
	cs.mu.Unlock()
	for _, begin := range begins {
		begin()
	}
}

// leaveToOthers returns when a check that is due must begin. One with only farewells left waits
// while other groups' questions to those nodes go unanswered, so a dead node costs the same however many it has left.
func (cs *checks) leaveToOthers(c *check, now time.Time) time.Time {
	if c.delay <= maxCheckDelay {
		return now
	}
	wait := c.delay
	for node, since := range c.farewell {
		age := now.Sub(cs.unanswered[node])
		if wait = min(wait, c.delay-age, farewellPatience-now.Sub(since)); age < answerTimeout {
			wait = min(wait, answerTimeout) // the answer may yet come
		}
	}
	if wait > answerTimeout {
		c.delay = min(2*c.delay, maxFarewellDelay)
	}
	return now.Add(wait)
}

// begin asks the members, and the nodes that have left, about their replicas.
func (cs *checks) begin(s *slot, farewell []peer.ID) {
	h := cs.host
	s.mu.Lock()
	defer s.mu.Unlock()
	s.withStatus(func(own wire.Status, err error) {
		if err != nil {
			cs.end(s.id, false, nil)
			return
		}
		own.Logless = s.logless
		question := wire.Message{Kind: wire.Ask, Group: string(s.id), Status: &own}
		nodes := slices.Compact(slices.Sorted(slices.Values(append(own.Members.All(), farewell...))))
		if own.Presence == wire.Destroyed {
			question, nodes = wire.Message{Kind: wire.Destroy, Group: string(s.id), Status: own.Ending}, farewell
		}
		nodes = slices.DeleteFunc(nodes, func(id peer.ID) bool { return id == h.opts.Self })
		d := s.doubt
		h.spawn(func() {
			h.surveys.begin(question, nodes, answerTimeout, nil, func(got reports) { cs.widen(s, d, question, own, got) })
		})
	})
}

// widen also asks the members that only the answers have named, then concludes.
func (cs *checks) widen(s *slot, d *doubt, question wire.Message, own wire.Status, got reports) {
	got[cs.host.opts.Self] = own
	newest := got.newestMembers()
	named := slices.Concat(newest.All(), maps.Clone(got).takeRivals(own).newestMembers().All())
	unasked := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(named))), func(id peer.ID) bool { return got.answered(id) || own.Members.Has(id) })
	cs.host.surveys.begin(question, unasked, answerTimeout, nil, func(more reports) {
		if maps.Copy(got, more); got.newestMembers().Index > newest.Index {
			cs.widen(s, d, question, own, got)
			return
		}
		s.mu.Lock()
		s.hearVouchers(d, own, got)
		s.mu.Unlock()
		cs.end(s.id, s.reconcile(got), got)
	})
}

// end drops a check that found all well, or else schedules it again.
func (cs *checks) end(id ID, settled bool, got reports) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	now := cs.host.opts.Scheduler.Now()
	c := cs.pending[id]
	maps.DeleteFunc(c.farewell, func(node peer.ID, since time.Time) bool {
		over := got.answered(node) || now.Sub(since) > farewellPatience
		if over {
			delete(cs.unanswered, node)
		}
		return over
	})
	switch {
	case settled && !c.again && len(c.farewell) == 0:
		delete(cs.pending, id)
		return
	case settled && !c.again:
		c.delay = min(2*c.delay, maxFarewellDelay)
	default:
		c.delay = min(2*c.delay, maxCheckDelay)
	}
	c.running, c.dueAt = false, now.Add(c.delay)
	heap.Push(&cs.waiting, c)
	cs.wake(c.dueAt)
}
