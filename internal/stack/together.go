package stack

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
	"tidewell/internal/wait"
)

const (
	stoppingCall, closingCall = "stack.stopping", "stack.closing"
	// Nodes count as stopped together if their orders come within stopSkew.
	stopSkew, stoppingGap, stoppingPatience = 500 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second
	// quorumSkew is the same for a node whose exit would end a quorum. No restart that spares its apps meets it.
	quorumSkew = 5 * time.Second
)

// AwaitStoppingHomes follows Close. It keeps this node's replicas in their quorums
// while other nodes that are stopping too put those stacks to sleep.
func (m *Manager) AwaitStoppingHomes(ctx context.Context) {
	homes, began := map[peer.ID][]app.ID{}, time.Now()
	for _, id := range m.Held() {
		if state, _ := m.Peek(id); state.Open && state.Owner != m.self {
			homes[state.Owner] = append(homes[state.Owner], id)
		} else if leader := m.Groups.Leader(directory.GroupID(id)); leader != 0 && leader != m.self && homes[leader] == nil {
			homes[leader] = nil // its claim may not be applied here yet
		}
	}
	var waits sync.WaitGroup
	for home, awake := range homes {
		needsThisNode := func() bool {
			return time.Since(began) < quorumSkew && m.keepsQuorum(ctx, home, awake) || m.isStopping(ctx, home)
		}
		waits.Go(func() {
			for gap := stopSkew; wait.For(ctx, gap) && needsThisNode(); {
				gap = stoppingGap
			}
		})
	}
	waits.Wait()
}

// keepsQuorum reports whether the home stays, and one of its stacks would have no quorum without this node.
func (m *Manager) keepsQuorum(ctx context.Context, home peer.ID, awake []app.ID) bool {
	answers := map[peer.ID]bool{m.self: true}
	leaves := func(node peer.ID) bool {
		if _, asked := answers[node]; !asked {
			is, err := m.askOfStop(ctx, node, closingCall)
			answers[node] = is || errors.Is(err, peer.ErrUnreachable) || errors.Is(err, context.DeadlineExceeded)
		}
		return answers[node]
	}
	return slices.ContainsFunc(awake, func(id app.ID) bool {
		replicas := m.Replicas(id)
		return len(replicas) > 2 && !leaves(home) && len(slices.DeleteFunc(slices.Clone(replicas), leaves)) <= len(replicas)/2
	})
}

func (m *Manager) isStopping(ctx context.Context, node peer.ID) bool {
	is, _ := m.askOfStop(ctx, node, stoppingCall)
	return is
}

// IsClosing asks a node whether it has begun to stop.
func (m *Manager) IsClosing(ctx context.Context, node peer.ID) (bool, error) {
	return m.askOfStop(ctx, node, closingCall)
}

func (m *Manager) askOfStop(ctx context.Context, node peer.ID, call string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, stoppingPatience)
	defer cancel()
	return peer.Call[bool](ctx, m.Peers, node, call, struct{}{})
}

func (m *Manager) serveClosing(context.Context, peer.ID, struct{}) (bool, error) {
	return m.closing.Load(), nil
}

// serveStopping says no once Close has ended, so two nodes never wait for each other.
func (m *Manager) serveStopping(context.Context, peer.ID, struct{}) (bool, error) {
	return m.closing.Load() && m.Awake() > 0 && m.ctx.Err() == nil, nil
}
