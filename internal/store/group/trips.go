package group

import (
	"sync"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wire"
)

// A trip counts for maxTrip at most, and for tripMemory, so that a pause that is over delays nothing for long.
const maxTrip, tripMemory = time.Second, 5 * time.Second

// trips times the way to each node and back, queues included. A repeat that comes sooner only makes those longer.
type trips struct {
	clock Scheduler
	began time.Time

	mu    sync.Mutex
	links map[peer.ID]link
}

// link has what the latest message from a node has shown. Times count from trips.began.
type link struct{ heardAt, theirTime, trip time.Duration }

func (t *trips) now() time.Duration { return t.clock.Now().Sub(t.began) }

func (t *trips) stamp(to peer.ID, m *wire.Message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	m.Sent = t.now()
	if l, ok := t.links[to]; ok && m.Sent-l.heardAt < tripMemory {
		m.Echo = l.theirTime + m.Sent - l.heardAt
	}
}

func (t *trips) hear(from peer.ID, m *wire.Message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := link{heardAt: t.now(), theirTime: m.Sent}
	if m.Echo != 0 {
		l.trip = min(max(l.heardAt-m.Echo, 0), maxTrip)
	}
	t.links[from] = l
}

// to returns zero for a node that is silent: it is not known to be slow.
func (t *trips) to(node peer.ID) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.links[node]; t.now()-l.heardAt < tripMemory {
		return l.trip
	}
	return 0
}
