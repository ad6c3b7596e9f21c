package stack

import (
	"context"
	"slices"
	"time"

	"tidewell/internal/app"
)

// lastShownUnix is the end of the year 9999, which an earlier release's seal may pass and JSON cannot.
const lastShownUnix = 253402300799

// hurriedLook is how long an eviction looks for jobs.
const hurriedLook = 2 * time.Second

// Background describes the stack's work from what this node already knows.
func (m *Manager) Background(id app.ID) (b app.Background) {
	if state, err := m.Peek(id); err == nil && !state.Open && state.WakeUnix != 0 {
		b.NextWake = time.Unix(min(state.WakeUnix, lastShownUnix), 0).UTC()
	}
	if s := m.session(id); s != nil {
		if instance := s.running(); instance != nil {
			b.Workers = instance.Workers()
		}
	}
	if calls := m.notesOn(id).calls; calls != nil {
		b.Calls = *calls
	}
	return b
}

// Report puts a scheduled call's result in the app's log and status.
func (p *Pass) Report(call app.Call) {
	p.instance.Logf("scheduled call %s", call)
	if call.Failed {
		p.endWake("its call failed: " + firstLine(call.Result))
	}
	release, _ := p.session.tenure.Machine().State().Release()
	p.session.manager.note(p.session.id, func(n *notes) {
		calls := []app.Call{call}
		if n.calls != nil {
			for _, earlier := range *n.calls {
				if earlier.Path != call.Path && slices.ContainsFunc(release.Schedules, func(s app.Schedule) bool { return s.Path == earlier.Path }) {
					calls = append(calls, earlier)
				}
			}
		}
		n.calls = &calls
	})
}

// inheritedWake returns the WakeUnix that stands if the app does not run in this epoch.
func (s *session) inheritedWake() int64 {
	if s.before.MayHaveUnseenJobs() {
		return s.began.Unix()
	}
	return s.before.WakeUnix
}

// nextWake returns a seal's WakeUnix, rounded up so that the work is due when the stack wakes.
func (s *session) nextWake(ctx context.Context, instance Instance) int64 {
	var earlier time.Time
	if inherited := s.inheritedWake(); inherited != 0 {
		earlier = time.Unix(inherited, 0)
	}
	if s.turnstile.read().stage == closed { // requests are held, and queues that are not read in time bring an early wake
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, hurriedLook)
		defer cancel()
	}
	at := instance.NextWake(ctx, earlier)
	if at.IsZero() {
		return 0
	}
	return at.Add(time.Second - 1).Unix()
}
