package schedule

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/wait"
)

const (
	reviveEvery   = 10 * time.Second
	revivesAtOnce = 8
	idleCall      = "schedule.idle"
	idlePatience  = 2 * time.Second
)

// Revive boots the stacks whose workers or schedulers have died with their home, until ctx ends. They left no seal
// to name a wake, and their queued jobs must not wait for a visitor.
func (s *Scheduler) Revive(ctx context.Context, isUp func(peer.ID) bool) {
	var revives errgroup.Group
	revives.SetLimit(revivesAtOnce)
	for wait.For(ctx, reviveEvery) {
		s.mu.Lock()
		ids := slices.Collect(maps.Keys(s.withWorkers))
		s.mu.Unlock()
		elsewhere := map[peer.ID]epochs{}
		for _, id := range ids {
			state, err := s.stacks.Peek(id)
			switch {
			case err != nil || !state.MayHaveUnseenJobs():
			case s.isStranded(id, state.Owner, isUp):
				revives.Go(func() error { return s.wake(ctx, id) }) // the next round tries again
			case !s.stacks.Active(id):
				if elsewhere[state.Owner] == nil {
					elsewhere[state.Owner] = epochs{}
				}
				elsewhere[state.Owner][id] = state.Epoch
			}
		}
		var asks sync.WaitGroup
		for owner, open := range elsewhere {
			asks.Go(func() {
				for _, id := range s.idleAt(ctx, owner, open) {
					revives.Go(func() error { return s.wakeIfOpen(ctx, id, open[id]) })
				}
			})
		}
		asks.Wait()
		_ = revives.Wait()
	}
}

func (s *Scheduler) isStranded(id app.ID, owner peer.ID, isUp func(peer.ID) bool) bool {
	if s.stacks.Active(id) {
		return s.stacks.OwesWorkersABoot(id)
	}
	return owner == s.stacks.Peers.Self() || !isUp(owner) || !slices.Contains(s.stacks.Replicas(id), owner)
}

type epochs map[app.ID]uint64

// idleAt returns the stacks that their owner does not run. One that is back with a damaged or old replica does not know that it should.
func (s *Scheduler) idleAt(ctx context.Context, owner peer.ID, open epochs) []app.ID {
	ctx, cancel := context.WithTimeout(ctx, idlePatience)
	defer cancel()
	idle, _ := peer.Call[[]app.ID](ctx, s.stacks.Peers, owner, idleCall, slices.Collect(maps.Keys(open))) // an earlier release is left to itself
	return idle
}

func (s *Scheduler) serveIdle(_ context.Context, _ peer.ID, ids []app.ID) ([]app.ID, error) {
	return slices.DeleteFunc(ids, s.stacks.Active), nil
}

// wakeIfOpen leaves a stack whose epoch has been sealed meanwhile.
func (s *Scheduler) wakeIfOpen(ctx context.Context, id app.ID, epoch uint64) error {
	if state, err := s.stacks.Confirmed(ctx, id); err != nil || !state.Open || state.Epoch != epoch {
		return err
	}
	return s.wake(ctx, id)
}

func (s *Scheduler) wake(ctx context.Context, id app.ID) error {
	_, err := s.stacks.Locate(ctx, wakeFor(id))
	return err
}
