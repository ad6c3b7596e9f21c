package member

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tidewell/internal/peer"
)

// A node calls itself slow if it is much further from its neighbours than they are from theirs. So a cluster
// whose zones are all far apart has no slow node, and since each speaks only of itself, all agree on who is.
const (
	slowTrip   = 100 * time.Millisecond
	slowFactor = 4
	// steadyGaps is for how many probe gaps a new verdict must hold. When all stall at once, each sees its own delay before its neighbours'.
	steadyGaps = 5
)

// timing goes both ways on every probe.
type timing struct {
	// Last is how long the sender's previous probe of the receiver took, which spares the receiver one of its own.
	Last time.Duration `cbor:"1,keyasint,omitempty"`
	// Usual is the sender's median round trip to its neighbours.
	Usual time.Duration `cbor:"2,keyasint,omitempty"`
}

// trips keeps the round trips of probes.
type trips struct {
	mu    sync.Mutex
	to    map[peer.ID]link
	usual time.Duration
	// agreedAt is when the verdict was last the one that is announced.
	agreedAt time.Time
}

type link struct {
	// The shorter of the last two counts, as one may have waited for a handshake or a processor.
	last, before time.Duration
	untold       time.Duration
	usual        time.Duration // the other node's
}

// note takes in a probe's timing. Took is zero unless this node sent the probe.
func (t *trips) note(id peer.ID, theirs timing, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.to[id]
	if l.usual = theirs.Usual; took > 0 {
		l.last, l.before, l.untold = took, l.last, took
	} else if theirs.Last > 0 {
		l.last, l.before = theirs.Last, l.last
	}
	if t.to == nil {
		t.to = map[peer.ID]link{}
	}
	t.to[id] = l
}

func (t *trips) tell(id peer.ID) timing {
	t.mu.Lock()
	defer t.mu.Unlock()
	l, known := t.to[id]
	told := timing{Last: l.untold, Usual: t.usual}
	if l.untold = 0; known {
		t.to[id] = l
	}
	return told
}

// judge reports whether this node is slow, and forgets all but its neighbours. One that was slow must get well clear.
func (t *trips) judge(neighbours []peer.ID, wasSlow bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.to, func(id peer.ID, _ link) bool { return !slices.Contains(neighbours, id) })
	var own, theirs []time.Duration
	for _, l := range t.to {
		if l.usual > 0 { // an earlier release tells none
			theirs = append(theirs, l.usual)
		}
		own = append(own, min(l.last, l.before))
	}
	t.usual = lowerMedian(own)
	limit := max(slowTrip, slowFactor*lowerMedian(theirs))
	if wasSlow {
		limit /= 2
	}
	return len(theirs) > 0 && t.usual > limit
}

// settle returns what to announce.
func (t *trips) settle(announced, verdict bool, steady time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if verdict != announced && time.Since(t.agreedAt) < steady {
		return announced
	}
	t.agreedAt = time.Now()
	return verdict
}

func lowerMedian(all []time.Duration) time.Duration {
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return all[(len(all)-1)/2]
}

// judgeSpeed sets Slow in this node's record, for the next announcement.
func (l *List) judgeSpeed() {
	near := l.neighbourhood().near
	l.announceMu.Lock()
	defer l.announceMu.Unlock()
	if slow := l.trips.settle(l.self.Slow, l.trips.judge(near, l.self.Slow), steadyGaps*l.cfg.ProbeGap); slow != l.self.Slow {
		l.self.Slow = slow
		l.cfg.Logger.Warn("this node's distance from its neighbours has changed", "slow", slow)
	}
}
