package stack

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/wait"
)

const (
	// guestGrace is how long commands, deploys, backups and restores may go on once their stack has to leave.
	guestGrace = 30 * time.Second
	// A sleep that an eviction has ordered is tried again after evictPause, for as long as a shutdown lasts by default.
	evictPause, evictFor = 500 * time.Millisecond, 80 * time.Second
)

var errEvicted = errors.New("it was ended because the app's node is stopping or being drained; try again")

// Close puts every stack to sleep and copies its images to a standby, which answers
// from then on. What is not done when ctx ends is killed.
func (m *Manager) Close(ctx context.Context) {
	m.mu.Lock()
	m.closing = true
	m.mu.Unlock()
	var evictions sync.WaitGroup
	for _, id := range m.Held() {
		evictions.Go(func() {
			m.awaitCatchUp(ctx, id)
			err := m.evict(ctx, id)
			// An earlier copy may have failed. One that did not costs only a comparison.
			if state, _ := m.Peek(id); err == nil && m.Keeper.AnswersFor(id, state.State) && m.Keeper.HasImages(id, state.State) {
				err = m.Keeper.PushToStandby(ctx, id, state.State)
			}
			if err != nil {
				m.Logger.Warn("stack was not handed over", "stack", id, "error", err)
			}
		})
	}
	evictions.Wait()
	m.cancel()
	m.background.Wait()
	m.Keeper.Wait()
}

// evict puts the stack to sleep whatever it is doing, and waits for its standby copy.
func (m *Manager) evict(ctx context.Context, id app.ID) error {
	if s := m.session(id); s != nil {
		defer m.Pace.Hurry(string(id))()
		if err := s.evict(ctx); err != nil {
			return err
		}
	}
	return m.Keeper.AwaitUpkeep(ctx, id)
}

// evict orders sleeps that no request cancels, until one succeeds.
func (s *session) evict(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.endGuestsInTime(ctx)
	for began, by := time.Now(), cutoffOf(ctx); ; {
		err := s.orderSleep(ctx, sleepAsk{evict: true, by: by})
		if err == nil || wait.Closed(s.done) || time.Since(began) > evictFor || !wait.For(ctx, evictPause) {
			return err
		}
	}
}

// endGuestsInTime leaves at least half of ctx's time to the sleep, and keeps new guests out until ctx ends.
func (s *session) endGuestsInTime(ctx context.Context) {
	grace := guestGrace
	if deadline, ok := ctx.Deadline(); ok {
		grace = min(grace, time.Until(deadline)/2)
	}
	if !wait.For(ctx, grace) || failpoint.Removed(failpoint.Grace) {
		return
	}
	defer s.turnstile.dismissVerbs()()
	for s.running() == nil && wait.For(ctx, evictPause) { // a build may yet end, and start one
	}
	if instance := s.running(); instance != nil {
		readmit, _ := instance.EndGuests(ctx, errEvicted) // if one stays, the sleep says so
		<-ctx.Done()
		readmit()
	}
}
