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
	standing int
	room     int // for more open requests
	parties  map[string]*party
}

// party is one app's requests in the lobby.
type party struct {
	seated, standing, open int
	line                   atomic.Pointer[line.Line] // nil until they are a crowd
	muteness               muteness
}

// requestBytes is about the memory that an open request takes on one node.
const requestBytes = 64 << 10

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
	if l.seat(x) || l.stand(hold, x.name) && l.seat(x) {
		return nil
	}
	return errTooManyHeld
}

func (l *lobby) seat(x *exchange) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.partyOf(x.name)
	if l.total >= MaxHeld || p.seated >= MaxHeldPerApp || !isFairShare(p.open, l.room) {
		l.forgetIfEmpty(x.name, p)
		return false
	}
	x.seated, x.party, x.company = true, p, p.open
	l.total, l.room, p.seated, p.open = l.total+1, l.room-1, p.seated+1, p.open+1
	return true
}

// isFairShare lets an app have up to four fifths of what the others leave.
func isFairShare(has, left int) bool { return has < 4*left }

// stand waits for standingTime, unless too many do.
func (l *lobby) stand(hold context.Context, name string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.partyOf(name)
	defer l.forgetIfEmpty(name, p)
	if l.standing >= MaxHeld || !isFairShare(p.open+p.standing, l.room-l.standing) {
		return false
	}
	l.standing, p.standing = l.standing+1, p.standing+1
	l.mu.Unlock()
	wait.For(hold, standingTime)
	l.mu.Lock()
	l.standing, p.standing = l.standing-1, p.standing-1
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
	return l.room * 9 / 4
}

// close ends what a successful enter began.
func (l *lobby) close(x *exchange) {
	l.leave(x)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.room++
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
