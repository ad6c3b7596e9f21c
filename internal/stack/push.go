package stack

import (
	"context"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/ledger"
	"tidewell/internal/peer"
)

// hedgePushAfter is how long a home that is leaving, and so holds requests until a standby
// has the images, waits for one replica before it sends them to a second as well.
const hedgePushAfter = time.Second

// standbyCopy says which node has taken a copy of the images that ended an epoch.
type standbyCopy struct {
	node  peer.ID
	epoch uint64
}

// pushToStandby copies the images to the first other replica that takes them. The
// order is stable, so that each copy is only of the pages that changed.
func (m *Manager) pushToStandby(ctx context.Context, id app.ID, state ledger.State) (err error) {
	untried := m.otherReplicas(id)
	if first := slices.Index(untried, state.Former); first > 0 || first < 0 && id.UID()%2 == 1 {
		slices.Reverse(untried)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		node peer.ID
		err  error
	}
	results, copied := make(chan result), false
	hedge := time.NewTicker(hedgePushAfter)
	defer hedge.Stop()
	for open, mostOpen := 0, 1; open > 0 || len(untried) > 0; {
		for ; open < mostOpen && len(untried) > 0; open, untried = open+1, untried[1:] {
			go func(node peer.ID) { results <- result{node, m.Standby.Push(ctx, id, state.Sealed, node)} }(untried[0])
		}
		select {
		case <-hedge.C:
			if m.hasLeft(id) {
				mostOpen = 2
			}
		case got := <-results:
			if open--; copied {
				continue
			}
			if err = got.err; err == nil {
				m.mu.Lock()
				m.standbys[id] = standbyCopy{got.node, state.Epoch}
				m.mu.Unlock()
				copied, untried = true, nil
				cancel()
			}
		}
	}
	return err
}
