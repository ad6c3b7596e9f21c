package stack

import (
	"context"
	"maps"
	"math"
	"time"

	"tidewell/internal/wait"
)

const (
	// briefHold is how long all requests are held for the last ones to end, before those count as slow.
	briefHold = 500 * time.Millisecond
	// maxReprieves is how often a stack that is being vacated serves on beside slow requests.
	maxReprieves = 2
	// savingShare is the part of an eviction's time that is kept for the save and its copy.
	savingShare = 8
)

// cutoff is when an eviction must have stopped waiting for users. Its waits could add up to more than a node's stop has.
type cutoff struct{ time.Time }

func cutoffOf(ctx context.Context) cutoff {
	deadline, ok := ctx.Deadline()
	if !ok {
		return cutoff{}
	}
	return cutoff{deadline.Add(-time.Until(deadline) / savingShare)}
}

func (c cutoff) left() time.Duration {
	if c.IsZero() {
		return math.MaxInt64
	}
	return time.Until(c.Time)
}

// patience is how long one wait may last. Quick requests end in any case.
func (c cutoff) patience() time.Duration { return min(vacateTimeout, max(c.left(), briefHold)) }

// vacate closes the turnstile. The stack goes on serving while those who are inside get
// their time, since one may be a stream. New users are held only for those who came meanwhile.
// If one of those is slow, such as a long poll, only its route stays held while it gets its time.
// It reports false if a verb, or a version that a deploy has just replaced, is in the way of a freeze.
func (t *turnstile) vacate(ctx context.Context, by cutoff, hurryOldVersions func(cutoff) []<-chan struct{}) bool {
	hurryOldVersions(by)
	t.mu.Lock()
	t.heldRoutes, t.latecomers = map[string]bool{}, map[*user]bool{}
	t.setStage(vacating)
	t.mu.Unlock()
	t.await(ctx, by.patience(), func() bool {
		return t.earlier() == 0 || t.dismissals > 0 && t.earlier() == t.verbs
	})
	if t.sparesVerbs() {
		return false
	}
	for _, gone := range hurryOldVersions(by) { // or the freeze would wait for it, with all requests held
		_ = wait.On(ctx, gone)
	}
	t.closeInSteps(ctx, by)
	return !t.sparesVerbs() && len(hurryOldVersions(by)) == 0
}

func (s *session) hurryOldVersions(by cutoff) []<-chan struct{} {
	if instance := s.running(); instance != nil {
		return instance.HurryOldVersions(vacateTimeout, by.left())
	}
	return nil
}

func (t *turnstile) closeInSteps(ctx context.Context, by cutoff) {
	for range maxReprieves {
		if by.left() < briefHold+2*vacateTimeout { // those whom it lets in would not get their time
			break
		}
		if t.closeOnLatecomers(ctx, briefHold) {
			return
		}
		t.serveBesideLatecomers(ctx)
	}
	t.closeOnLatecomers(ctx, by.patience())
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
