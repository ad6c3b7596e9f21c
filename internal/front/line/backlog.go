package line

import (
	"hash/maphash"
	"strings"
	"time"
)

const (
	// A wave brings waveWork more than waveFactor times what the app can answer meanwhile, and waveRequests at least.
	waveFactor, waveWork, waveRequests = 1.3, 500 * time.Millisecond, 8
	// swampMemory is how long waves are cut after the app has last worked only for clients who had left. Its rate is kept for as long again.
	swampMemory = time.Minute
	mostRoutes  = 256
)

// backlog is the work that an app has yet to do, for the routes that were answered from its queue. It outlasts the limit,
// since a lull lifts that, and a queue that is too long for its clients gives no answers by which to find it again.
// See journal/design/waves.md.
type backlog struct {
	perSecond float64         // of answers
	routes    map[uint64]bool // by kind: whether a client of theirs has left
	knownAt   time.Time       // both, by a limit
	sent      int
	until     time.Time // the app should be done by then

	lost      int           // clients in a row
	patience  time.Duration // of the last of them
	swampedAt time.Time

	excess    float64 // of requests over a wave's rate, as of arrivedAt
	arrivedAt time.Time
}

var kindSeed = maphash.MakeSeed()

// kind leaves out the parts of a path that name one item.
func (r Route) kind() uint64 {
	var hash maphash.Hash
	hash.SetSeed(kindSeed)
	hash.WriteString(r.Method)
	for part := range strings.SplitSeq(r.Path, "/") {
		if hash.WriteString("/"); !strings.ContainsAny(part, "0123456789") {
			hash.WriteString(part)
		}
	}
	return hash.Sum64()
}

// lastsFor returns how much longer it is worth keeping.
func (b *backlog) lastsFor(now time.Time) time.Duration {
	if b.routes == nil {
		return 0
	}
	return max(b.knownAt.Add(swampMemory).Sub(now), b.swampedAt.Add(2*swampMemory).Sub(now), 0)
}

// Successor ends a line that has no requests. It returns a new one that knows its backlog, and how long that will matter, or else nil.
func (l *Line) Successor() (*Line, time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if left := l.backlog.lastsFor(l.now()); left > 0 {
		return &Line{clock: l.clock, backlog: l.backlog}, left
	}
	return nil, 0
}

// follows reports whether the route is one of the queue's.
func (b *backlog) follows(r Route, now time.Time) (follows, hasLost bool) {
	if b.routes != nil && b.lastsFor(now) == 0 {
		*b = backlog{sent: b.sent}
	}
	if b.routes != nil {
		hasLost, follows = b.routes[r.kind()]
	}
	return follows, hasLost
}

func (b *backlog) timeFor(requests int) time.Duration {
	return time.Duration(float64(requests) / b.perSecond * float64(time.Second))
}

// refuses a request of a wave that would wait, behind those held, half as long as clients have lately seemed to bear. Their leaving can show late.
func (b *backlog) refuses(r Route, now time.Time, held int) bool {
	follows, hasLost := b.follows(r, now)
	if !follows {
		return false
	}
	wave := max(b.perSecond*waveWork.Seconds(), waveRequests)
	b.excess, b.arrivedAt = min(max(b.excess-waveFactor*b.perSecond*now.Sub(b.arrivedAt).Seconds(), 0)+1, 2*wave), now
	return hasLost && b.excess > wave && now.Sub(b.swampedAt) < swampMemory && max(b.until.Sub(now), 0)+b.timeFor(held) > b.patience/2
}

func (b *backlog) letIn(t *Ticket, now time.Time) {
	follows, _ := b.follows(t.route, now)
	if follows {
		b.until = now.Add(max(b.until.Sub(now), 0) + b.timeFor(1))
	}
	if follows || b.routes == nil {
		b.sent++
	}
	t.number = b.sent
}

// learn notes an answer that came while a limit was set.
func (b *backlog) learn(t *Ticket, now time.Time, perSecond float64) {
	if b.perSecond, b.knownAt = perSecond, now; b.routes == nil {
		b.routes = map[uint64]bool{}
	}
	if follows, _ := b.follows(t.route, now); !follows && len(b.routes) < mostRoutes {
		b.routes[t.route.kind()] = false
	}
}

// answered takes only those that were sent later to be left.
func (b *backlog) answered(t *Ticket, now time.Time) {
	if follows, _ := b.follows(t.route, now); follows {
		b.lost, b.until = 0, now.Add(b.timeFor(b.sent-t.number))
	}
}

// abandoned takes at least those that were sent later to be left.
func (b *backlog) abandoned(t *Ticket, now time.Time) {
	after := now.Sub(t.since)
	if follows, _ := b.follows(t.route, now); !follows || t.overtaken || after < tolerableWait/2 {
		return
	}
	b.until = now.Add(max(b.until.Sub(now), b.timeFor(b.sent-t.number)))
	if b.lost++; b.lost >= gentleLost {
		b.routes[t.route.kind()], b.patience, b.swampedAt = true, after, now
	}
}
