package stack

import (
	"context"
	"time"

	"tidewell/internal/wait"
)

// user is one request, tunnel or verb inside a session.
type user struct {
	*session
	late bool // it came while the session was being vacated, and should end by itself; needs mu
}

func (u *user) leave(quiet bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.users--
	if !quiet {
		u.lastUsed, u.keptAwake = time.Now(), ""
	}
	u.dropFromLatecomers()
}

// lingers says that the user may never end by itself, so nobody is held while it is waited for.
func (u *user) lingers() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.dropFromLatecomers()
}

// dropFromLatecomers needs mu.
func (u *user) dropFromLatecomers() {
	if u.late {
		u.late = false
		u.latecomers--
	}
	wait.Notify(u.fewerUsers)
}

// vacate returns with new users barred. The stack goes on serving while those who are inside get
// their time, since one may be a stream. New users are held only for those who came meanwhile.
func (s *session) vacate() {
	s.mu.Lock()
	s.vacating = true
	s.mu.Unlock()
	s.awaitUsers(func() bool { return s.users == s.latecomers })

	s.mu.Lock()
	s.vacating, s.barred = false, make(chan struct{})
	s.mu.Unlock()
	s.awaitUsers(func() bool { return s.latecomers == 0 })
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

// awaitUsers reports whether gone, which runs under mu, came true within vacateTimeout.
func (s *session) awaitUsers(gone func() bool) bool {
	ctx, cancel := context.WithTimeout(s.ctx, vacateTimeout)
	defer cancel()
	for {
		s.mu.Lock()
		done := gone()
		s.mu.Unlock()
		if done || wait.On(ctx, s.fewerUsers) != nil {
			return done
		}
	}
}
