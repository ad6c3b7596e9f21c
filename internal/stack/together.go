package stack

import (
	"context"
	"sync"
	"time"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/wait"
)

const (
	stoppingCall = "stack.stopping"
	// Nodes count as stopped together if their orders come within stopSkew.
	stopSkew, stoppingGap, stoppingPatience = 500 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second
)

// AwaitStoppingHomes follows Close. It keeps this node's replicas in their quorums
// while other nodes that are stopping too put those stacks to sleep.
func (m *Manager) AwaitStoppingHomes(ctx context.Context) {
	homes := map[peer.ID]bool{}
	for _, id := range m.Held() {
		if state, _ := m.Peek(id); state.Open && state.Owner != m.self {
			homes[state.Owner] = true
		} else if leader := m.Groups.Leader(directory.GroupID(id)); leader != 0 && leader != m.self { // its claim may not be applied here yet
			homes[leader] = true
		}
	}
	var waits sync.WaitGroup
	for home := range homes {
		waits.Go(func() {
			for gap := stopSkew; wait.For(ctx, gap) && m.isStopping(ctx, home); {
				gap = stoppingGap
			}
		})
	}
	waits.Wait()
}

func (m *Manager) isStopping(ctx context.Context, node peer.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, stoppingPatience)
	defer cancel()
	is, _ := peer.Call[bool](ctx, m.Peers, node, stoppingCall, struct{}{})
	return is
}

// serveStopping says no once Close has ended, so two nodes never wait for each other.
func (m *Manager) serveStopping(context.Context, peer.ID, struct{}) (bool, error) {
	return m.closing.Load() && m.Awake() > 0 && m.ctx.Err() == nil, nil
}
