package stack

import (
	"tidewell/internal/failpoint"
	"context"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/stack/life"
)

// Close puts every stack to sleep and copies its images to a standby, which answers
// from then on. What is not done when ctx ends is killed.
func (m *Manager) Close(ctx context.Context) {
	m.closing.Store(true)
	failpoint.HitFor("-", "STOP")
	for _, r := range m.allResidents() {
		r.tell(life.NodeStops{})
	}
	var evictions sync.WaitGroup
	for _, id := range m.Held() {
		evictions.Go(func() {
			m.awaitCatchUp(ctx, id)
			wasAwake := m.Active(id)
			err := m.evict(ctx, id)
			// An earlier copy may have failed. One that did not costs only a comparison, unless held requests are waking it.
			state, _ := m.Peek(id)
			if justCopied := wasAwake && m.Keeper.StandbyOf(id, state.State) != 0; err == nil && !justCopied && m.Keeper.AnswersFor(id, state.State) && m.Keeper.HasImages(id, state.State) {
				err = m.Keeper.PushToStandby(ctx, id, state.State)
			}
			if err != nil && !m.IsGone(id) {
				m.Logger.Warn("stack was not handed over", "stack", id, "error", err)
			}
		})
	}
	evictions.Wait()
	settling, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	m.Outbox.SettleAll(settling)
	m.cancel()
	m.background.Wait()
	m.Keeper.Wait()
}

// evict puts the stack to sleep whatever it is doing, and waits for its standby copy.
func (m *Manager) evict(ctx context.Context, id app.ID) error {
	if s := m.session(id); s != nil {
		defer m.Pace.Hurry(string(id))()
		if err := s.sleep(ctx, life.Order{Force: life.Insist, Draft: true}); err != nil {
			return err
		}
	}
	return m.Keeper.AwaitUpkeep(ctx, id)
}
