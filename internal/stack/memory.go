package stack

import (
	"time"

	"tidewell/internal/wait"
)

const (
	memoryCheckEvery = 500 * time.Millisecond
	// minIdleToReclaim spares a stack whose user is only between two clicks.
	minIdleToReclaim = time.Second
)

// watchMemory puts the idlest stacks to sleep while memory is short. It runs only
// while some stack is awake.
func (m *Manager) watchMemory() {
	for wait.For(m.ctx, memoryCheckEvery) {
		for m.Pace.Shortfall() > 0 && m.reclaimIdlest() {
		}
		m.mu.Lock()
		m.watching = len(m.sessions) > 0
		watching := m.watching
		m.mu.Unlock()
		if !watching {
			return
		}
	}
}

func (m *Manager) reclaimIdlest() bool {
	var idlest *session
	longest := minIdleToReclaim
	for _, s := range m.allSessions() {
		if now := s.turnstile.read(); now.idleFor > longest && now.keptAwake == "" {
			idlest, longest = s, now.idleFor
		}
	}
	return idlest != nil && idlest.orderSleep(m.ctx, false) == nil
}
