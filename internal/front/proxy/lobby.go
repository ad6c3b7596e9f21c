package proxy

import (
	"context"
	"math"
	"sync"
	"time"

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
	seated   map[string]int
	standing int
	room     int // for more open requests
	open     map[string]int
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
	return &lobby{seated: map[string]int{}, open: map[string]int{}, room: int(room)}
}

// enter gives the request a seat, or fails with errTooManyHeld.
func (l *lobby) enter(hold context.Context, x *exchange) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.hasSeat(x.name) && l.standing < MaxHeld {
		l.standing++
		l.mu.Unlock()
		wait.For(hold, standingTime)
		l.mu.Lock()
		l.standing--
	}
	if !l.hasSeat(x.name) {
		return errTooManyHeld
	}
	l.total++
	l.seated[x.name]++
	l.room--
	l.open[x.name]++
	x.seated = true
	return nil
}

// hasSeat lets an app have up to four fifths of the room that the others leave.
func (l *lobby) hasSeat(name string) bool {
	return l.total < MaxHeld && l.seated[name] < MaxHeldPerApp && l.open[name] < 4*l.room
}

// close ends what a successful enter began.
func (l *lobby) close(x *exchange) {
	l.leave(x)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.room++
	if l.open[x.name]--; l.open[x.name] == 0 {
		delete(l.open, x.name)
	}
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
	if l.seated[x.name]--; l.seated[x.name] == 0 {
		delete(l.seated, x.name)
	}
}
