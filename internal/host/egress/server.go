package egress

import (
	"net/netip"
	"sync"
	"time"
)

// server is what is known of a destination, over all connections to it.
type server struct {
	firstCalled, called time.Time

	mu sync.Mutex
	// engaged is when the app began a run of calls to it, or last got an answer that it had waited for.
	engaged time.Time
	isDown  bool // the last dial failed
}

// call notes a new connection. Only the accepting goroutine calls it.
func (g *Gateway) call(to netip.AddrPort, now time.Time) *server {
	s, known := g.servers.Get(to)
	if !known || now.Sub(s.called) > 2*answerWindow {
		s = &server{firstCalled: now, engaged: now}
		g.servers.Add(to, s)
	}
	s.called = now
	return s
}

func (s *server) noteAnswer(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.engaged = now
}

func (s *server) noteDial(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isDown = err != nil
}

func (s *server) standing(now time.Time) (isEngaged, isDown bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Sub(s.engaged) < answerWindow, s.isDown
}
