package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/store/group"
)

// listed returns the members that the directory has for a group, and none if it does not name it.
// A replica that was away knows only nodes that may have left since.
func (r *Repairer) listed(ctx context.Context, id group.ID) (group.Members, error) {
	if shard, ok := directory.ShardOf(id); ok {
		return r.Directory.Announced(shard), nil
	}
	stack, _ := directory.StackOf(id)
	named, err := r.Directory.Lookup(ctx, stack.Name())
	if errors.Is(err, directory.ErrNotFound) || err == nil && named.ID != stack {
		return group.Members{}, nil
	}
	return group.Members{Voters: named.Replicas, Index: named.MovedAt}, err
}

// checkNotReplaced refuses to recover from this node's replica if the group has moved on
// to nodes that may yet return.
func (r *Repairer) checkNotReplaced(ctx context.Context, id group.ID) error {
	own, err := r.Groups.Standing(id)
	if err != nil {
		return err
	}
	listed, err := r.listed(ctx, id)
	if err != nil {
		return fmt.Errorf("look up its present nodes: %w", err)
	}
	awaited := slices.DeleteFunc(slices.Clone(listed.Voters), func(id peer.ID) bool { return r.isUp(id) || r.Members.Removed(id) })
	if listed.Index > own.Members.Index && len(awaited) > 0 {
		return errAwaited(awaited)
	}
	return nil
}

// seekMembers has a replica that reaches no quorum compare itself with those that the directory names.
func (r *Repairer) seekMembers(ctx context.Context, id group.ID, own group.Members) error {
	listed, err := r.listed(ctx, id)
	if err == nil && listed.Index > own.Index {
		r.Groups.CompareWith(id, listed.Voters)
	}
	return err
}
