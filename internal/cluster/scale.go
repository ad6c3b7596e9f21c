package cluster

import (
	"context"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

// scale keeps the weight of each replica of a stack, and their sum, so that a probe costs the same however many there are.
type scale struct {
	changed chan struct{}

	mu      sync.Mutex
	weights map[app.ID]placement.Weight // without those of no weight
	stale   map[app.ID]bool
	sum     placement.Weight
	whole   bool // all that were found on disk have been weighed
}

func newScale() *scale {
	return &scale{changed: make(chan struct{}, 1), weights: map[app.ID]placement.Weight{}, stale: map[app.ID]bool{}}
}

// reweigh does not block.
func (s *scale) reweigh(id app.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stale[id] = true
	wait.Notify(s.changed)
}

func (s *scale) run(ctx context.Context, groups *group.Host, weigh func(app.ID) placement.Weight) {
	for _, id := range groups.List() {
		forStacks(s.reweigh)(id)
	}
	for {
		s.mu.Lock()
		stale := s.stale
		s.stale = map[app.ID]bool{}
		s.mu.Unlock()
		for id := range stale {
			var w placement.Weight
			if weigh != nil && ctx.Err() == nil && groups.Holds(directory.GroupID(id)) {
				w = weigh(id)
			}
			s.set(id, w)
		}
		s.mu.Lock()
		s.whole = true
		s.mu.Unlock()
		if wait.On(ctx, s.changed) != nil {
			return
		}
	}
}

func (s *scale) set(id app.ID, w placement.Weight) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sum.Bytes += w.Bytes - s.weights[id].Bytes
	s.sum.Wakes += w.Wakes - s.weights[id].Wakes
	if s.weights[id] = w; w == (placement.Weight{}) {
		delete(s.weights, id)
	}
}

func (s *scale) of(id app.ID) placement.Weight {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.weights[id]
}

func (s *scale) total() (_ placement.Weight, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sum, s.whole
}

// Reweigh has Config.Weigh called for a replica soon. That happens by itself whenever one comes, goes, or falls idle.
func (c *Cluster) Reweigh(id app.ID) { c.room.scale.reweigh(id) }
