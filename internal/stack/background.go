package stack

import (
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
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
