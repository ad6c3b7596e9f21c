package repair

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// A replica that was away at its stack's destruction hears of it from the other members.
// Once those are gone or have forgotten it, only the directory knows.

// ErrDestroyed refuses to bring back a stack that was destroyed.
var ErrDestroyed = errors.New("it was destroyed, and stays so")

func (r *Repairer) checkNotDestroyed(ctx context.Context, id group.ID) error {
	stack, isStack := directory.StackOf(id)
	if !isStack {
		return nil
	}
	released, err := r.Directory.Released(ctx, stack)
	if released {
		return ErrDestroyed
	}
	return err
}

// withoutDestroyed keeps a stack whose shard cannot tell yet. Its recovery asks again.
func (r *Repairer) withoutDestroyed(ctx context.Context, found []Stranded) []Stranded {
	kept, stranded := slices.Clone(found), map[group.ID]bool{}
	for _, s := range found {
		stranded[s.Group] = true
	}
	var lookups errgroup.Group
	lookups.SetLimit(censusParallel)
	for i, s := range found {
		stack, _ := directory.StackOf(s.Group)
		if shard := directory.ShardOfName(stack.Name()); !stranded[shard.Group()] {
			lookups.Go(func() error {
				if errors.Is(r.checkNotDestroyed(ctx, s.Group), ErrDestroyed) {
					kept[i] = Stranded{}
				}
				return nil
			})
		}
	}
	_ = lookups.Wait()
	return slices.DeleteFunc(kept, func(s Stranded) bool { return s.Group == "" })
}

// dropIfDestroyed leaves a replica to its members while a quorum of them may return: they know which history ended.
func (r *Repairer) dropIfDestroyed(ctx context.Context, id group.ID) error {
	standing, err := r.Groups.Consult(ctx, id, func(node peer.ID) bool { return !r.isUp(node) })
	if err != nil || !standing.Stranded(func(node peer.ID) bool {
		n, listed := r.Members.Get(node)
		return !listed || n.Health == member.Retired || r.Members.Removed(node)
	}) {
		return err
	}
	if err := r.checkNotDestroyed(ctx, id); !errors.Is(err, ErrDestroyed) {
		return err
	}
	return r.Groups.Discard(id)
}
