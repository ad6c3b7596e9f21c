package stack

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/epoch"
)

// keptWakes is how many wakes a node remembers, over all its stacks.
const keptWakes = 256

// lull is longer than a held request takes to reach a part that was woken for it.
const lull = time.Second

const (
	noAnswerYet = "no answer so far"
	callerLeft  = "its caller left before an answer"
)

// sessionWakes has the latest wake of each part. Each start that a caller brings about is a wake,
// so a session can have several: after a crash, or for a part that its first caller left asleep.
type sessionWakes struct {
	mu     sync.Mutex
	byPart map[app.Part]*partWake
}

type partWake struct {
	Wake
	start time.Time // the part's Asked
	over  bool
}

// begin returns the wake that a start belongs to. Only the session's first can have waited for the claim.
func (w *sessionWakes) begin(session Wake, cause string, asked time.Time) Wake {
	if w.byPart != nil || cause != session.Cause {
		session.Cause, session.Began, session.Claim = cause, asked, 0
	}
	if w.byPart == nil {
		w.byPart = map[app.Part]*partWake{}
	}
	return session
}

// waited takes in that a caller has waited for a part from since until now, and returns the wake if there is news of one.
// The trace is the session's, and startFailure is empty unless the part could not start.
func (w *sessionWakes) waited(trace Wake, part app.Part, cause string, since, now time.Time, startFailure string) (Wake, bool) {
	status := trace.Parts[part]
	wake := w.byPart[part]
	if wake == nil || !wake.start.Equal(status.Asked) {
		if status.Asked.Before(since) {
			return Wake{}, false
		}
		wake = &partWake{Wake: w.begin(trace, cause, status.Asked), start: status.Asked}
		w.byPart[part] = wake
	}
	if wake.over {
		return Wake{}, false
	}
	if status.State == app.Waking || status.State == app.Awake {
		startFailure = "" // that was the start before this one
	}
	wake.Parts, wake.Took, wake.Failure = trace.Parts, now.Sub(wake.Began), cmp.Or(startFailure, noAnswerYet)
	wake.over = startFailure != ""
	return wake.Wake, true
}

func (w *sessionWakes) isOpen(part app.Part) bool {
	wake := w.byPart[part]
	return wake != nil && !wake.over
}

// end completes the part's wake, if it has one, for a caller who had asked at asked.
func (w *sessionWakes) end(trace func() Wake, part app.Part, asked, now time.Time, failure string) (Wake, bool) {
	if !w.isOpen(part) {
		return Wake{}, false
	}
	wake := w.byPart[part]
	wake.Parts, wake.over = trace().Parts, true
	if ready := wake.Parts[part].Ready; !ready.IsZero() && asked.Sub(ready) > lull {
		now, failure = ready, callerLeft
	}
	wake.Took, wake.Failure = now.Sub(wake.Began), failure
	return wake.Wake, true
}

// ensure brings the part up, and records the wake if that takes one.
func (p *Pass) ensure(ctx context.Context) error {
	s, since := p.session, time.Now()
	err := p.instance.Ensure(ctx, p.part)
	failure := ""
	if err != nil && ctx.Err() == nil {
		failure = epoch.FirstLine(err.Error())
	}
	s.wakes.mu.Lock()
	defer s.wakes.mu.Unlock()
	if !s.wakes.isOpen(p.part) && p.instance.Part(p.part).Asked.Before(since) {
		return err
	}
	if wake, ok := s.wakes.waited(s.trace(p.instance), p.part, p.cause, since, time.Now(), failure); ok {
		s.manager.recordWake(wake)
	}
	return err
}

// endWake completes the wake that the pass is the first to get something from, if there is one.
func (p *Pass) endWake(failure string) {
	s := p.session
	s.wakes.mu.Lock()
	defer s.wakes.mu.Unlock()
	if wake, ok := s.wakes.end(func() Wake { return s.trace(p.instance) }, p.part, p.asked, time.Now(), failure); ok {
		s.manager.completeWake(wake)
	}
}

// CommandStarts is called as a command starts that has waited since then.
func (v Visit) CommandStarts(instance Instance, since time.Time) {
	s := v.user.session
	s.wakes.mu.Lock()
	defer s.wakes.mu.Unlock()
	trace := s.trace(instance)
	if slices.ContainsFunc(app.Parts, func(part app.Part) bool { return !trace.Parts[part].Asked.Before(since) }) {
		wake := s.wakes.begin(trace, string(ToRun), since)
		wake.Took = time.Since(wake.Began)
		s.manager.completeWake(wake)
	}
}

func (m *Manager) completeWake(wake Wake) {
	m.recordWake(wake)
	if m.OnWake != nil {
		m.OnWake(wake)
	}
}

// recordWake adds a wake, or replaces what was known of it.
func (m *Manager) recordWake(wake Wake) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if i := slices.IndexFunc(m.wakes, func(old Wake) bool { return old.ID == wake.ID && old.Began.Equal(wake.Began) }); i >= 0 {
		m.wakes[i] = wake
		return
	}
	m.wakes = append(m.wakes[max(0, len(m.wakes)+1-keptWakes):], wake)
}

// RecentWakes returns the node's latest wakes, oldest first.
func (m *Manager) RecentWakes() []Wake {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.wakes)
}

// lastWake returns nil unless the node remembers a wake in that epoch. An earlier one may not be the last.
func (m *Manager) lastWake(id app.ID, epoch uint64) *Wake {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, wake := range slices.Backward(m.wakes) {
		if wake.ID == id && wake.Epoch == epoch {
			return &wake
		}
	}
	return nil
}
