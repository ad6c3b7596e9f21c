package stack

import (
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/stack/epoch"
)

// lastShownUnix is the end of the year 9999, which an earlier release's seal may pass and JSON cannot.
const lastShownUnix = 253402300799

// Background describes the stack's work from what this node already knows.
func (m *Manager) Background(id app.ID) (b app.Background) {
	if state, err := m.Peek(id); err == nil && !state.Open && state.WakeUnix != 0 {
		b.NextWake = time.Unix(min(state.WakeUnix, lastShownUnix), 0).UTC()
	}
	if s := m.session(id); s != nil {
		if instance := s.Running(); instance != nil {
			b.Workers = instance.Workers()
		}
	}
	if calls := m.notesOn(id).calls; calls != nil {
		b.Calls = *calls
	}
	return b
}

// OwesWorkersABoot reports whether an epoch here has followed a crash, and nothing in it has asked for the app, as a tunnel does not.
func (m *Manager) OwesWorkersABoot(id app.ID) bool {
	s := m.session(id)
	return s != nil && s.Before.MayHaveUnseenJobs() && m.Part(id, app.Web).Asked.IsZero()
}

// Part describes a part of a stack that has an instance here. Otherwise it returns zero.
func (m *Manager) Part(id app.ID, name app.Part) (status host.PartStatus) {
	if s := m.session(id); s != nil {
		if instance := s.Running(); instance != nil {
			status = instance.Part(name)
		}
	}
	return status
}

// Report puts a scheduled call's result in the app's log and status.
func (p *Pass) Report(call app.Call) {
	p.instance.Logf("scheduled call %s", call)
	if call.Failed {
		p.endWake("its call failed: " + epoch.FirstLine(call.Result))
	}
	release, _ := p.session.State().Release()
	p.session.manager.note(p.session.ID, func(n *notes) {
		calls := []app.Call{call}
		if n.calls != nil {
			for _, earlier := range *n.calls {
				isOf := func(s app.Schedule) bool { return s.Path == earlier.Path && s.Command == earlier.Command }
				if !isOf(app.Schedule{Path: call.Path, Command: call.Command}) && slices.ContainsFunc(release.Schedules, isOf) {
					calls = append(calls, earlier)
				}
			}
		}
		n.calls = &calls
	})
}
