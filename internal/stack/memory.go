package stack

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/wait"
)

const (
	memoryCheckEvery = 500 * time.Millisecond
	// minIdleToReclaim spares a stack whose user is only between two clicks.
	minIdleToReclaim = time.Second
	// A stack that does not sleep within reclaimPatience is left to it, or left alone, for reclaimPause.
	reclaimPatience, reclaimPause = 10 * time.Second, 30 * time.Second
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
		if now := s.turnstile.read(); now.idleFor > longest && now.keptAwake == "" && time.Now().After(s.reclaimAfter) {
			idlest, longest = s, now.idleFor
		}
	}
	if idlest == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(m.ctx, reclaimPatience)
	defer cancel()
	err := idlest.orderSleep(ctx, sleepAsk{})
	if err != nil && !errors.Is(err, ErrSleepCancelled) {
		idlest.reclaimAfter = time.Now().Add(reclaimPause)
	}
	return err == nil
}
