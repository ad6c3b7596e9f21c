package stack

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/app"
)

// stayAway keeps the stack from starting on this node for so long, or until comeBack. A longer stay stands.
func (m *Manager) stayAway(id app.ID, d time.Duration) (comeBack func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	until := time.Now().Add(d)
	if until.After(m.leaving[id]) {
		m.leaving[id] = until
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.leaving[id].Equal(until) {
			delete(m.leaving, id)
		}
	}
}

// keepsAway needs mu.
func (m *Manager) keepsAway(id app.ID) bool { return m.closing || time.Now().Before(m.leaving[id]) }

// hasLeft reports whether the stack neither runs here nor may start here.
func (m *Manager) hasLeft(id app.ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sessions[id] == nil && m.keepsAway(id)
}

// declineOnceCopied turns an ask away, but not before the standby has the images to serve it with.
func (m *Manager) declineOnceCopied(ctx context.Context, id app.ID) error {
	return declined(errors.Join(errLeaving, m.awaitUpkeep(ctx, id)))
}
