package stack

import (
	"context"
	"maps"
	"time"

	"tidewell/internal/wait"
)

const (
	// briefHold is how long all requests are held for the last ones to end, before those count as slow.
	briefHold = 500 * time.Millisecond
	// maxReprieves is how often a stack that is being vacated serves on beside slow requests.
	maxReprieves = 2
)

// vacate closes the turnstile. The stack goes on serving while those who are inside get
// their time, since one may be a stream. New users are held only for those who came meanwhile.
// If one of those is slow, such as a long poll, only its route stays held while it gets its time.
// It reports false if a verb, or a version that a deploy has just replaced, is in the way of a freeze.
func (t *turnstile) vacate(ctx context.Context, hurryOldVersions func() []<-chan struct{}) bool {
	hurryOldVersions()
	t.mu.Lock()
	t.heldRoutes, t.latecomers = map[string]bool{}, map[*user]bool{}
	t.setStage(vacating)
	t.mu.Unlock()
	t.await(ctx, vacateTimeout, func() bool {
		earlier := t.users - len(t.latecomers)
		return earlier == 0 || t.dismissals > 0 && earlier == t.verbs
	})
	if t.sparesVerbs() {
		return false
	}
	reprieves, began := maxReprieves, time.Now()
	for _, gone := range hurryOldVersions() { // or the freeze would wait for it, with all requests held
		_ = wait.On(ctx, gone)
	}
	if time.Since(began) > vacateTimeout { // a stop must still have time to save
		reprieves--
	}
	t.closeInSteps(ctx, reprieves)
	return !t.sparesVerbs() && len(hurryOldVersions()) == 0
}

func (s *session) hurryOldVersions() []<-chan struct{} {
	if instance := s.running(); instance != nil {
		return instance.HurryOldVersions(vacateTimeout)
	}
	return nil
}

func (t *turnstile) closeInSteps(ctx context.Context, reprieves int) {
	for range reprieves {
		if t.closeOnLatecomers(ctx, briefHold) {
			return
		}
		t.serveBesideLatecomers(ctx)
	}
	t.closeOnLatecomers(ctx, vacateTimeout)
}

// closeOnLatecomers reports whether they left in time.
func (t *turnstile) closeOnLatecomers(ctx context.Context, patience time.Duration) bool {
	t.mu.Lock()
	t.setStage(closed)
	t.mu.Unlock()
	return t.await(ctx, patience, func() bool { return len(t.latecomers) == 0 })
}

// serveBesideLatecomers gives the present latecomers their time, and adds their routes to those that are held.
func (t *turnstile) serveBesideLatecomers(ctx context.Context) {
	t.mu.Lock()
	slow := maps.Clone(t.latecomers)
	for u := range slow {
		t.heldRoutes[withoutIDs(u.route)] = true
	}
	t.setStage(vacating)
	t.mu.Unlock()

	t.await(ctx, vacateTimeout, func() bool {
		maps.DeleteFunc(slow, func(u *user, _ bool) bool { return !t.latecomers[u] })
		return len(slow) == 0
	})
	for u := range slow {
		u.lingers()
	}
}

// sparesVerbs reports whether a verb is inside whose time is not up. It need have no process in the stack, as in a build.
func (t *turnstile) sparesVerbs() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.verbs > 0 && t.dismissals == 0
}

// dismissVerbs lets evictions go ahead beside verbs, until undo is called.
func (t *turnstile) dismissVerbs() (undo func()) {
	add := func(count int) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.dismissals += count
		wait.Notify(t.fewerUsers)
	}
	add(1)
	return func() { add(-1) }
}
