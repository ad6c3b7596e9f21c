package stack

import (
	"context"
	"time"

	"tidewell/internal/wait"
)

const (
	// trialHold is how long new users are held for open ones to end. A stream, a tunnel or a
	// long request outlasts it, and is then waited for while the stack goes on serving.
	trialHold = 500 * time.Millisecond
	// lastHold is for those who came in meanwhile, once the long ones have had their time.
	lastHold = 2 * time.Second
)

// vacate returns with new users barred, once none is left or those that are have had until ctx ended.
func (s *session) vacate(ctx context.Context) {
	long := 0
	for ctx.Err() == nil {
		if long = s.holdNewUsers(trialHold, 0); long == 0 {
			return
		}
		s.unbar()
		s.awaitFewerUsers(ctx, long)
	}
	s.holdNewUsers(lastHold, long)
}

// holdNewUsers bars them, waits until no more than so many are inside, and returns how many are.
func (s *session) holdNewUsers(patience time.Duration, inside int) int {
	s.mu.Lock()
	s.barred = make(chan struct{})
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	return s.awaitFewerUsers(ctx, inside+1)
}

func (s *session) unbar() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.barred != nil {
		close(s.barred)
		s.barred = nil
		s.awaited.Store(false)
	}
}

// awaitFewerUsers returns how many there are, once that is below the limit or ctx has ended.
func (s *session) awaitFewerUsers(ctx context.Context, limit int) int {
	for {
		s.mu.Lock()
		users := s.users
		s.mu.Unlock()
		if users < limit || ctx.Err() != nil {
			return users
		}
		_ = wait.On(ctx, s.userLeft)
	}
}
