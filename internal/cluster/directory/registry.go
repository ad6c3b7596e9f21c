package directory

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// Whereabouts is what the directory knows of a group's nodes.
type Whereabouts struct {
	group.Members
	// Joining may have become voters since.
	Joining []peer.ID
	// Complete says that no other node has. That is never sure of a shard, whose moves only gossip tells,
	// nor of a stack whose entry has not been written since its shard was recovered.
	Complete bool
}

// Since returns the nodes that may know of later members than those of an index.
func (w Whereabouts) Since(index uint64) []peer.ID {
	if w.Index <= index {
		return w.Joining
	}
	return slices.Concat(w.Voters, w.Joining)
}

// Locate returns the zero value for a stack that has no name.
func (d *Directory) Locate(ctx context.Context, id group.ID) (Whereabouts, error) {
	if shard, ok := ShardOf(id); ok {
		return Whereabouts{Members: d.Announced(shard)}, nil
	}
	stack, _ := StackOf(id)
	entry, err := d.Get(ctx, AppKey(stack.Name()))
	a, err := decodeApp(entry, err)
	if errors.Is(err, ErrNotFound) || err == nil && a.ID != stack {
		return Whereabouts{}, nil
	}
	return Whereabouts{
		Members: group.Members{Voters: a.Replicas, Index: a.MovedAt}, Joining: a.Joining,
		Complete: !group.SalvagedBetween(entry.Version, d.Announced(ShardOfName(stack.Name())).Index),
	}, err
}

// Expect names a node in a stack's entry before it may join the members.
func (d *Directory) Expect(ctx context.Context, id group.ID, members group.Members, fresh peer.ID) error {
	stack, isStack := StackOf(id)
	if !isStack {
		return nil
	}
	return d.editApp(ctx, stack, func(a App, version uint64) error {
		if !a.move(members) && a.MovedAt >= members.Index && slices.Contains(a.Joining, fresh) {
			return nil
		}
		a.MovedAt = max(a.MovedAt, members.Index) // so that late news of an earlier move does not drop it
		if !slices.Contains(a.Joining, fresh) {
			a.Joining = append(a.Joining, fresh)
		}
		return d.putApp(ctx, a, version)
	})
}

// MayHaveLost reports whether a shard was ever recovered or made again, or an app's nodes have all been removed.
func (d *Directory) MayHaveLost(ctx context.Context) (lost bool, _ error) {
	var stranded atomic.Bool
	err := d.SurveyApps(ctx, nil, func(a App) {
		if !slices.ContainsFunc(a.Replicas, func(node peer.ID) bool { return !d.members.Removed(node) }) {
			stranded.Store(true)
		}
	})
	for shard := range Shard(Shards) { // each has just answered, so its place is known
		lost = lost || group.SalvagedBetween(0, d.Announced(shard).Index)
	}
	return lost || stranded.Load(), err
}
