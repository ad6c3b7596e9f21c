package stack

import (
	"time"

	"tidewell/internal/app"
	"tidewell/internal/clock"
)

// ClockLead returns how far this node's clock is ahead of most of a stack's replicas, if they can tell.
func (m *Manager) ClockLead(id app.ID) (lead time.Duration, known bool) {
	return clock.Over(m.Peers).Lead(m.ctx, m.otherReplicas(id))
}

func (t ties) Clock() *clock.Clock { return t.s.manager.Clock }

func (t ties) UnconfirmedTime(period time.Duration) time.Duration {
	if m := t.s.manager; m.UnseenTime != nil && len(m.otherReplicas(t.s.ID)) == 0 {
		return m.UnseenTime(period)
	}
	return 0
}
