package stack

import (
	"context"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/stack/ledger"
)

// hedgePushAfter is how long a home that is leaving, and so holds requests until a standby
// has the images, waits for one replica before it sends them to a second as well.
const hedgePushAfter = time.Second

// standbyCopy says which node has taken a copy of the images that ended an epoch.
type standbyCopy struct {
	node  peer.ID
	epoch uint64
	// membersIndex is of the members before the copy. Among later ones the node may have left, even if it is back.
	membersIndex uint64
}

func (m *Manager) noteStandby(id app.ID, copied standbyCopy) {
	m.note(id, func(n *notes) { n.standby = copied })
}

// standbyOf returns another node that is known to have the state's images and can run them, or 0.
func (m *Manager) standbyOf(id app.ID, state ledger.State) peer.ID {
	if copied := m.notesOn(id).standby; copied.epoch >= state.Epoch && m.canRun(copied.node, state) { // a full disk may have kept an older state
		return copied.node
	}
	return 0
}

func (m *Manager) canRun(node peer.ID, state ledger.State) bool {
	return m.Platform == nil || state.Sealed.RunsOn(m.Platform(node))
}

// pushOrder lists the replicas that can run the images. It starts with one that has most of the pages, so that the copy is only of those that changed.
// One whose log lags comes last: it could not wake the images until it has caught up.
func (m *Manager) pushOrder(id app.ID, state ledger.State) []peer.ID {
	last := m.notesOn(id).standby.node
	nodes := slices.DeleteFunc(m.otherReplicas(id), func(node peer.ID) bool { return m.NoStandby || !m.canRun(node, state) })
	if id.UID()%2 == 1 {
		slices.Reverse(nodes)
	}
	for _, node := range []peer.ID{state.Former, last} {
		if at := slices.Index(nodes, node); at >= 0 {
			nodes[0], nodes[at] = node, nodes[0]
			break
		}
	}
	lagging := slices.DeleteFunc(m.Groups.Lagging(directory.GroupID(id)), func(node peer.ID) bool { return !slices.Contains(nodes, node) })
	return append(slices.DeleteFunc(nodes, func(node peer.ID) bool { return slices.Contains(lagging, node) }), lagging...)
}

// makeStandby copies the images to a node. Only the node itself can tell whether it has been upgraded, should they need that.
func (m *Manager) makeStandby(ctx context.Context, id app.ID, state ledger.State, node peer.ID) error {
	err := m.Standby.Push(ctx, id, state.Sealed, node)
	if err != nil || m.Platform == nil || !state.Sealed.NeedsUpgraded(m.Platform(m.self)) {
		return err
	}
	holds, err := peer.Call[bool](ctx, m.Peers, node, holdsCall, holdsQuestion{id, state.Sealed})
	if err == nil && !holds {
		return ErrImagesStay
	}
	return err
}

// pushToStandby copies the images to the first other replica that takes them.
func (m *Manager) pushToStandby(ctx context.Context, id app.ID, state ledger.State) (err error) {
	members, _ := m.Groups.Members(directory.GroupID(id))
	untried := m.pushOrder(id, state)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		node peer.ID
		err  error
	}
	results, copied := make(chan result), false
	var latest peer.ID
	hedge := time.NewTicker(hedgePushAfter)
	defer hedge.Stop()
	for open, mostOpen := 0, 1; open > 0 || len(untried) > 0; {
		for ; open < mostOpen && len(untried) > 0; open, untried = open+1, untried[1:] {
			latest = untried[0]
			go func(node peer.ID) { results <- result{node, m.makeStandby(ctx, id, state, node)} }(untried[0])
		}
		select {
		case <-hedge.C:
			// One that has the images is only fetching the system's files. A second copy would be left without those.
			if m.hasLeft(id) && mostOpen == 1 && m.findHolder(ctx, id, state) != latest {
				mostOpen = 2
			}
		case got := <-results:
			if open--; copied {
				continue
			}
			if err = got.err; err == nil {
				m.noteStandby(id, standbyCopy{got.node, state.Epoch, members.Index})
				copied, untried = true, nil
				cancel()
			}
		}
	}
	return err
}
