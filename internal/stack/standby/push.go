package standby

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
)

// hedgePushAfter is how long a home that is leaving, and so holds requests until a standby
// has the images, waits for one replica before it sends them to a second as well.
const hedgePushAfter = time.Second

// ErrImagesStay means that a move would have lost the images, and with them the cache.
var ErrImagesStay = errors.New("the images did not reach that node, or cannot run there; it needs room on its disk and the same kernel and processor features, may need an upgrade, and a home with --no-standby sends none")

// standbyCopy says which node has taken a copy of the images that ended an epoch.
type standbyCopy struct {
	node  peer.ID
	epoch uint64
	// membersIndex is of the members before the copy. Among later ones the node may have left, even if it is back.
	membersIndex uint64
}

func (k *Keeper) noteStandby(id app.ID, copied standbyCopy) {
	k.note(id, func(n *notes) { n.standby, n.preferred = copied, 0 })
}

// HasCopied reports whether any images of the stack are known to have had a standby. It needs no state, unlike StandbyOf.
func (k *Keeper) HasCopied(id app.ID) bool { return k.notesOn(id).standby.node != 0 }

// StandbyOf returns another node that is known to have the state's images and can run them, or 0.
func (k *Keeper) StandbyOf(id app.ID, state ledger.State) peer.ID {
	if copied := k.notesOn(id).standby; copied.epoch >= state.Epoch && k.canRun(copied.node, state) { // a full disk may have kept an older state
		return copied.node
	}
	return 0
}

func (k *Keeper) canRun(node peer.ID, state ledger.State) bool {
	return k.Platform == nil || state.Sealed.IsOfUseOn(k.Platform(node))
}

// pushOrder lists the replicas that can run the images. It starts with one that has most of the pages, so that the copy is only of those that changed.
// Failing that it is the one with more room. One whose log lags comes last: it could not wake the images until it has caught up.
func (k *Keeper) pushOrder(id app.ID, state ledger.State) []peer.ID {
	n := k.notesOn(id)
	nodes := slices.DeleteFunc(k.OtherReplicas(id), func(node peer.ID) bool {
		return k.NoStandby || !k.canRun(node, state) || k.LacksPostgres != nil && k.LacksPostgres(id, node)
	})
	if id.UID()%2 == 1 {
		slices.Reverse(nodes)
	}
	k.putRoomierFirst(nodes)
	for _, node := range []peer.ID{n.preferred, state.Former, n.standby.node} {
		if at := slices.Index(nodes, node); at >= 0 {
			nodes[0], nodes[at] = node, nodes[0]
			break
		}
	}
	if k.Platform != nil { // one that could only boot it is not the first
		if at := slices.IndexFunc(nodes, func(node peer.ID) bool { return state.Sealed.RunsOn(k.Platform(node)) }); at > 0 {
			nodes[0], nodes[at] = nodes[at], nodes[0]
		}
	}
	lagging := slices.DeleteFunc(k.Groups.Lagging(directory.GroupID(id)), func(node peer.ID) bool { return !slices.Contains(nodes, node) })
	return append(slices.DeleteFunc(nodes, func(node peer.ID) bool { return slices.Contains(lagging, node) }), lagging...)
}

// putRoomierFirst wants a clear lead, or a burst of saves would all go to one node.
func (k *Keeper) putRoomierFirst(nodes []peer.ID) {
	if len(nodes) < 2 || k.DiskFree == nil {
		return
	}
	if free := k.DiskFree(nodes[0]); free > 0 && free < k.DiskFree(nodes[1])/5*4 {
		nodes[0], nodes[1] = nodes[1], nodes[0]
	}
}

// Prefer has the next copy go to that node first, if it can take it.
func (k *Keeper) Prefer(id app.ID, node peer.ID) { k.note(id, func(n *notes) { n.preferred = node }) }

// DraftTakers lists the replicas that are fit to be the standby of a stack that still runs here, the best first.
func (k *Keeper) DraftTakers(id app.ID, state ledger.State, hasRoom func(peer.ID) bool) []peer.ID {
	state.Sealed = host.Sealed{}
	return slices.DeleteFunc(k.pushOrder(id, state), func(node peer.ID) bool {
		return !hasRoom(node) || k.Platform != nil && !k.Platform(node).CanRun(k.Platform(k.self))
	})
}

// withRoom keeps the stand-ins for a zone's standbys from filling the other disks. A home that leaves takes any.
func (k *Keeper) withRoom(id app.ID, order []peer.ID) []peer.ID {
	if len(order) == 0 || k.Cramped == nil || k.HasLeft(id) {
		return order
	}
	return append(order[:1], slices.DeleteFunc(order[1:], k.Cramped)...)
}

// makeStandby copies the images to a node. Only the node itself can tell whether it has been upgraded, should they need that.
func (k *Keeper) makeStandby(ctx context.Context, id app.ID, state ledger.State, node peer.ID) error {
	err := k.Push(ctx, id, state, node)
	if err != nil || k.Platform == nil || !state.Sealed.NeedsUpgraded(k.Platform(node)) {
		return err
	}
	holds, err := peer.Call[bool](ctx, k.Peers, node, holdsCall, holdsQuestion{id, state.Sealed})
	if err == nil && !holds {
		return ErrImagesStay
	}
	return err
}

// CopyTo makes that node the standby, unless it is no longer the best. It may precede AfterSeal.
func (k *Keeper) CopyTo(ctx context.Context, id app.ID, state ledger.State, node peer.ID) error {
	members, _ := k.Groups.Members(directory.GroupID(id))
	if order := k.pushOrder(id, state); len(order) == 0 || order[0] != node {
		return ErrImagesStay
	} else if err := k.makeStandby(ctx, id, state, node); err != nil {
		return err
	}
	k.noteStandby(id, standbyCopy{node, state.Epoch, members.Index})
	return nil
}

// PushToStandby copies the images to the first other replica that takes them.
func (k *Keeper) PushToStandby(ctx context.Context, id app.ID, state ledger.State) (err error) {
	members, _ := k.Groups.Members(directory.GroupID(id))
	untried := k.withRoom(id, k.pushOrder(id, state))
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
			go func(node peer.ID) { results <- result{node, k.makeStandby(ctx, id, state, node)} }(untried[0])
		}
		select {
		case <-hedge.C:
			// One that has the images is only fetching the system's files. A second copy would be left without those.
			if k.HasLeft(id) && mostOpen == 1 && k.FindHolder(ctx, id, state) != latest {
				mostOpen = 2
			}
		case got := <-results:
			if open--; copied {
				continue
			}
			if err = got.err; err == nil {
				k.noteStandby(id, standbyCopy{got.node, state.Epoch, members.Index})
				copied, untried = true, nil
				cancel()
			}
		}
	}
	return err
}
