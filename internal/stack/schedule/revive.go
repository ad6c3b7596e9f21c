package schedule

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/wait"
)

const (
	reviveEvery   = 10 * time.Second
	revivesAtOnce = 8
)

// Revive boots the stacks whose workers have died with their home, until ctx ends. They left no seal
// to name a wake, and their queued jobs must not wait for a visitor.
func (s *Scheduler) Revive(ctx context.Context, isUp func(peer.ID) bool) {
	var revives errgroup.Group
	revives.SetLimit(revivesAtOnce)
	for wait.For(ctx, reviveEvery) {
		s.mu.Lock()
		ids := slices.Collect(maps.Keys(s.withWorkers))
		s.mu.Unlock()
		for _, id := range ids {
			if s.isStranded(id, isUp) {
				revives.Go(func() error { return s.wake(ctx, id) }) // the next round tries again
			}
		}
		_ = revives.Wait()
	}
}

func (s *Scheduler) isStranded(id app.ID, isUp func(peer.ID) bool) bool {
	state, err := s.stacks.Peek(id)
	if err != nil || !state.MayHaveUnseenJobs() {
		return false
	} else if s.stacks.Active(id) {
		return s.stacks.OwesWorkersABoot(id)
	}
	return state.Owner == s.stacks.Peers.Self() || !isUp(state.Owner) || !slices.Contains(s.stacks.Replicas(id), state.Owner)
}

func (s *Scheduler) wake(ctx context.Context, id app.ID) error {
	_, err := s.stacks.Locate(ctx, wakeFor(id))
	return err
}
