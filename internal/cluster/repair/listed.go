package repair

import (
	"context"
	"errors"
	"fmt"

	"tidewell/internal/cluster/directory"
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
	if listed.Index <= own.Members.Index {
		return nil
	}
	found, err := r.takeCensus(ctx, listed.Voters, id)
	if awaited := found.awaited(listed.Voters); err == nil && len(awaited) > 0 {
		return r.errAwaited(awaited)
	}
	for node, replica := range found.replicas[id] { // it was silent when this node was chosen
		if replica.Whole && own.Last.Before(replica.Last) && len(replica.Rivals) == 0 {
			return fmt.Errorf("%s has a newer copy: try again", r.nameOf(node))
		}
	}
	return err
}

// seekMembers has a replica that reaches no quorum compare itself with those that the directory names.
func (r *Repairer) seekMembers(ctx context.Context, id group.ID, own group.Members) error {
	listed, err := r.listed(ctx, id)
	if err == nil && listed.Index > own.Index {
		r.Groups.CompareWith(id, listed.Voters)
	}
	return err
}
