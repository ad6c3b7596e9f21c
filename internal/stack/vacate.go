package stack

import (
	"context"
	"maps"
	"regexp"
	"time"

	"tidewell/internal/wait"
)

const (
	// briefHold is how long all requests are held for the last ones to end, before those count as slow.
	briefHold = 500 * time.Millisecond
	// maxReprieves is how often a stack that is being vacated serves on beside slow requests.
	maxReprieves = 2
)

// user is one request, tunnel or verb inside a session.
type user struct {
	*session
	route string // as in Ask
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
	delete(u.latecomers, u)
	wait.Notify(u.fewerUsers)
}

// bar keeps new users out of a session.
type bar struct {
	only   map[string]bool // the routes that it holds; nil for all
	lifted chan struct{}
}

// holds may be called on a nil bar.
func (b *bar) holds(route string) bool {
	return b != nil && (b.only == nil || b.only[withoutIDs(route)])
}

var segmentWithDigit = regexp.MustCompile(`/[^/]*[0-9][^/]*`)

// withoutIDs makes /rooms/17/poll and /rooms/18/poll one route.
func withoutIDs(route string) string { return segmentWithDigit.ReplaceAllLiteralString(route, "/0") }

// vacate returns with new users barred. The stack goes on serving while those who are inside get
// their time, since one may be a stream. New users are held only for those who came meanwhile.
// If one of those is slow, such as a long poll, only its route stays held while it gets its time.
func (s *session) vacate() {
	s.mu.Lock()
	s.latecomers = map[*user]bool{}
	s.mu.Unlock()
	s.awaitUsers(vacateTimeout, func() bool { return s.users == len(s.latecomers) })

	slowRoutes := map[string]bool{}
	noLatecomers := func() bool { return len(s.latecomers) == 0 }
	for range maxReprieves {
		if s.barAll(); s.awaitUsers(briefHold, noLatecomers) {
			return
		}
		s.serveBesideLatecomers(slowRoutes)
	}
	s.barAll()
	s.awaitUsers(vacateTimeout, noLatecomers)
}

// serveBesideLatecomers gives the present latecomers their time, and adds their routes to those that are held.
func (s *session) serveBesideLatecomers(held map[string]bool) {
	s.mu.Lock()
	slow := maps.Clone(s.latecomers)
	for u := range slow {
		held[withoutIDs(u.route)] = true
	}
	s.setBar(&bar{only: maps.Clone(held), lifted: make(chan struct{})})
	s.mu.Unlock()

	s.awaitUsers(vacateTimeout, func() bool {
		maps.DeleteFunc(slow, func(u *user, _ bool) bool { return !s.latecomers[u] })
		return len(slow) == 0
	})
	for u := range slow {
		u.lingers()
	}
}

func (s *session) barAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setBar(&bar{lifted: make(chan struct{})})
}

func (s *session) unbar() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latecomers = nil
	s.setBar(nil)
}

// setBar has those who wait at the old bar look again. It needs mu.
func (s *session) setBar(next *bar) {
	if s.barred != nil {
		close(s.barred.lifted)
		s.awaited.Store(false)
	}
	s.barred = next
}

// awaitUsers reports whether gone, which runs under mu, came true in time.
func (s *session) awaitUsers(patience time.Duration, gone func() bool) bool {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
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
