package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/cluster/gossip"
	"tidewell/internal/peer"
)

const (
	// A removal is a row of its own, as a node could overrule its record. It is kept for ever.
	removalKeyPrefix = "removed/"

	removalCall     = "member.removal"
	removalParallel = 64
)

// ErrRemoved stops a node that the cluster has given up for good.
var ErrRemoved = errors.New("this node was removed from its cluster")

// Remove gives nodes up for good. From then on no node that has heard of it dials them, and they
// can return only as new nodes, with an empty disk. It returns once this node would remember that.
func (l *List) Remove(ids ...peer.ID) error {
	for _, id := range ids {
		value, _ := cbor.Marshal(id) // numbers always encode
		l.Gossip.Publish(gossip.Entry{Key: removalKeyPrefix + id.String(), Value: value})
		l.Retire(id)
	}
	if err := l.SaveTable(); err != nil {
		return fmt.Errorf("save the removal: %w", err)
	}
	return nil
}

// RemoveEverywhere is Remove, and then tells the nodes that are up, so that the operator's next verb
// may go through any of them. Those that do not answer before ctx ends hear of it by gossip.
func (l *List) RemoveEverywhere(ctx context.Context, ids ...peer.ID) error {
	if err := l.Remove(ids...); err != nil {
		return err
	}
	var calls errgroup.Group
	calls.SetLimit(removalParallel)
	for _, n := range l.All() {
		if n.Health == Up && n.ID != l.selfID && ctx.Err() == nil {
			calls.Go(func() error {
				_, _ = peer.Call[struct{}](ctx, l.Peers, n.ID, removalCall, ids)
				return nil
			})
		}
	}
	return calls.Wait()
}

func (l *List) serveRemoval(_ context.Context, _ peer.ID, ids []peer.ID) (struct{}, error) {
	return struct{}{}, l.Remove(ids...)
}

// removeAsConfigured takes no names: a flag may outlive its purpose, and a successor has the same name.
func (l *List) removeAsConfigured() error {
	var ids []peer.ID
	for _, text := range l.cfg.Remove {
		id, err := peer.ParseID(text)
		if _, listed := l.Get(id); err != nil || id == l.selfID || !listed && !l.Removed(id) && !slices.Contains(l.unlistedNeighbours(), id) {
			return fmt.Errorf("cannot remove %q: give another node's ID, as this node's log shows it while it waits", text)
		}
		ids = append(ids, id)
	}
	if len(ids) == 0 {
		return nil
	}
	return l.Remove(ids...)
}

func (l *List) applyRemoval(e gossip.Entry) {
	var id peer.ID
	if cbor.Unmarshal(e.Value, &id) != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.removed[id] = true
	if m := l.members[id]; m != nil {
		l.list(m.record)
	}
	if id == l.selfID {
		l.cancel(fmt.Errorf("%w: start it again, and it joins as a new node", ErrRemoved))
	}
}

// Removed reports whether a node has been given up for good.
func (v *view) Removed(id peer.ID) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.removed[id]
}

// Removals returns the nodes that have been given up for good.
func (v *view) Removals() []peer.ID {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return slices.Collect(maps.Keys(v.removed))
}

// Named returns the nodes, retired ones too, that have this name, or this ID as text.
func (v *view) Named(name string) []Node {
	return v.matching(func(n Node) bool { return n.Name == name || n.ID.String() == name })
}

// Retirees returns the retired nodes that the list still has.
func (v *view) Retirees() []Node { return v.matching(func(n Node) bool { return n.Health == Retired }) }

func (v *view) matching(matches func(Node) bool) (nodes []Node) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	for _, m := range v.members {
		if n := m.node(); matches(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
