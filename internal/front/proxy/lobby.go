package proxy

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/front/line"
	"tidewell/internal/wait"
)

// How many requests a node holds, whether for a wake or for a connection.
const (
	MaxHeld       = 10000
	MaxHeldPerApp = 1000
)

// standingTime is how long a request that finds no seat waits before its second and last try. That lets
// a burst pass, and keeps clients that repeat a refused request at once from taking the processors.
const standingTime = 500 * time.Millisecond

// lobby bounds the requests that have yet to be sent on. Seats are counted for each app,
// so that one app's flood is refused and its neighbours' requests are not.
// It also bounds those that are open, sent or not, by the descriptors and the memory that the node has.
type lobby struct {
	mu       sync.Mutex
	total    int
	standing int // by weight
	room     int // for more open requests, by weight
	parties  map[string]*party
}

// party is one app's requests in the lobby.
type party struct {
	seated, open     int
	weight, standing int                       // of those that are open, and of those that stand
	line             atomic.Pointer[line.Line] // nil until they are a crowd
	muteness         muteness
}

// requestBytes is about the memory that an open request takes on one node.
const requestBytes = 64 << 10

// weight is how much of the lobby's room a request takes. An HTTP/2 upload waits in this node's memory, up to its window.
func (x *exchange) weight() int {
	if x.streamed == nil || x.r.ProtoMajor == 1 {
		return 1
	}
	return 1 + streamWindowBytes/requestBytes
}

// newLobby keeps a third of the descriptors for logs, volumes and images, and half of the memory, if that is known.
// A request takes two descriptors.
func newLobby(descriptors uint64, memoryBytes int64) *lobby {
	room := int64(min(descriptors, math.MaxInt32)) / 3
	if memoryBytes > 0 {
		room = min(room, memoryBytes/2/requestBytes)
	}
	return &lobby{parties: map[string]*party{}, room: int(room)}
}

// enter gives the request a seat, or fails with errTooManyHeld.
func (l *lobby) enter(hold context.Context, x *exchange) error {
	if l.seat(x) || l.stand(hold, x) && l.seat(x) {
		return nil
	}
	return errTooManyHeld
}

func (l *lobby) seat(x *exchange) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.partyOf(x.name)
	if l.total >= MaxHeld || p.seated >= MaxHeldPerApp || !isFairShare(p.weight, l.room) {
		l.forgetIfEmpty(x.name, p)
		return false
	}
	x.seated, x.party, x.company = true, p, p.open
	l.total, p.seated, p.open = l.total+1, p.seated+1, p.open+1
	l.room, p.weight = l.room-x.weight(), p.weight+x.weight()
	return true
}

// isFairShare lets an app have up to four fifths of what the others leave.
func isFairShare(has, left int) bool { return has < 4*left }

// stand waits for standingTime, unless too many do.
func (l *lobby) stand(hold context.Context, x *exchange) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.partyOf(x.name)
	defer l.forgetIfEmpty(x.name, p)
	if l.standing >= MaxHeld || !isFairShare(p.weight+p.standing, l.room-l.standing) {
		return false
	}
	l.standing, p.standing = l.standing+x.weight(), p.standing+x.weight()
	l.mu.Unlock()
	wait.For(hold, standingTime)
	l.mu.Lock()
	l.standing, p.standing = l.standing-x.weight(), p.standing-x.weight()
	return true
}

// partyOf and forgetIfEmpty need l.mu.
func (l *lobby) partyOf(name string) *party {
	p := l.parties[name]
	if p == nil {
		p = &party{}
		l.parties[name] = p
	}
	return p
}

func (l *lobby) forgetIfEmpty(name string, p *party) {
	if p.open+p.standing == 0 {
		delete(l.parties, name)
	}
}

// roomForIdle is what open requests leave of about three quarters of the descriptors. Idle connections can be closed at any time.
func (l *lobby) roomForIdle() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(l.room, 0) * 9 / 4
}

// close ends what a successful enter began.
func (l *lobby) close(x *exchange) {
	l.leave(x)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.room, x.party.weight = l.room+x.weight(), x.party.weight-x.weight()
	x.party.open--
	l.forgetIfEmpty(x.name, x.party)
}

// leave frees the request's seat, if it has one.
func (l *lobby) leave(x *exchange) {
	if !x.seated {
		return
	}
	x.seated = false
	l.mu.Lock()
	defer l.mu.Unlock()
	l.total--
	x.party.seated--
}
