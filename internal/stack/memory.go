package stack

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

const (
	memoryCheckEvery = 250 * time.Millisecond
	// minIdleToReclaim spares a stack whose user is only between two clicks, unless others wait for its memory.
	minIdleToReclaim, minIdleWhenCrowded = time.Second, 200 * time.Millisecond
	// A stack that does not sleep within reclaimPatience is left to it, or left alone, for reclaimPause.
	reclaimPatience, reclaimPause = 10 * time.Second, 30 * time.Second
	// What a part is expected to take for its sandbox and its working set, or for a boot.
	restoreBytes, bootBytes = 8 << 20, 48 << 20
)

var errNoMemory = errors.New("this node has no memory to spare")

// wakeBytes returns the memory that a wake is expected to take before it answers.
func wakeBytes(ask Ask, state ledger.State) int64 {
	bytes := state.Sealed.WakeBytes
	for _, part := range likelyParts(ask.Wake, state) {
		if state.Sealed.Parts[part].HasProcess() {
			bytes += restoreBytes
		} else {
			bytes += bootBytes
		}
	}
	return bytes
}

// findMemory is for a wake that does not fit here now. It returns the standby's reply, or none once there is room here.
func (m *Manager) findMemory(ctx context.Context, ask Ask, epoch uint64, bytes int64) (*reply, error) {
	if ask.isOffer {
		return &reply{}, declined(errNoMemory)
	}
	if got, err := m.offerToStandby(ctx, ask, epoch, func() time.Duration { return reclaimPatience }); refusalOf(err) == 0 {
		return &got, err
	}
	if err := m.Pace.AwaitMemory(ctx, string(ask.ID), bytes); err != nil {
		return &reply{}, err
	}
	return nil, nil
}

// watchMemory puts the idlest stacks to sleep while memory is short. It runs only
// while some stack is awake.
func (m *Manager) watchMemory() {
	for wait.For(m.ctx, memoryCheckEvery) {
		for m.Pace.Crowded() && m.reclaimIdlest(true) || m.Pace.Shortfall() > 0 && m.reclaimIdlest(false) {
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

func (m *Manager) reclaimIdlest(crowded bool) bool {
	var idlest *session
	longest := minIdleToReclaim
	if crowded {
		longest = minIdleWhenCrowded
	}
	for _, s := range m.allSessions() {
		if now := s.turnstile.read(); now.idleFor > longest && now.keptAwake == "" && time.Now().After(s.reclaimAfter) {
			idlest, longest = s, now.idleFor
		}
	}
	if idlest == nil {
		return false
	}
	if crowded {
		defer m.Pace.Hurry(string(idlest.id))()
	}
	ctx, cancel := context.WithTimeout(m.ctx, reclaimPatience)
	defer cancel()
	err := idlest.orderSleep(ctx, sleepAsk{})
	if err != nil && !errors.Is(err, ErrSleepCancelled) {
		idlest.reclaimAfter = time.Now().Add(reclaimPause)
	}
	return err == nil
}
