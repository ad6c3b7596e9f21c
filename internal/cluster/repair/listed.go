package repair

import (
	"context"
	"fmt"
	"slices"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/seats"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// checkNotReplaced refuses to recover from this node's replica if the group has moved on
// to nodes that may yet return.
func (r *Repairer) checkNotReplaced(ctx context.Context, id group.ID) error {
	own, err := r.Groups.Standing(id)
	if err != nil {
		return err
	}
	listed, err := r.Directory.Locate(ctx, id)
	if err != nil {
		return fmt.Errorf("look up its present nodes: %w", err)
	}
	nodes := listed.Since(own.Members.Index)
	if !listed.Complete || listed.Index > own.Members.Index && seats.Pair(listed.Members) != nil { // it does not name a demoted voter
		nodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(nodes, r.possibleHosts(id)))))
	}
	found, err := r.takeCensus(ctx, nodes, id)
	if awaited := found.awaited(nodes); err == nil && len(awaited) > 0 {
		return r.errAwaited(awaited)
	}
	for node, replica := range found.replicas[id] { // it was silent when this node was chosen
		if replica.Whole && own.Last.Before(replica.Last) && len(replica.Rivals) == 0 {
			return fmt.Errorf("%s has a newer copy: try again", r.nameOf(node))
		}
	}
	return err
}

// possibleHosts returns the nodes that repair can have moved a group to.
func (r *Repairer) possibleHosts(id group.ID) []peer.ID {
	nodes := r.Members.All()
	if shard, ok := directory.ShardOf(id); ok {
		nodes = r.reachOf(shard)
	}
	undrained := slices.DeleteFunc(r.Members.Retirees(), func(n member.Node) bool { return n.Draining })
	return placement.IDs(append(nodes, undrained...))
}

func (r *Repairer) reachOf(shard directory.Shard) []member.Node {
	return r.Members.From(member.Point("shard", uint64(shard)), shardReach)
}

// seekMembers has a replica that reaches no quorum compare itself with those that the directory names.
func (r *Repairer) seekMembers(ctx context.Context, id group.ID, own group.Members) error {
	listed, err := r.Directory.Locate(ctx, id)
	if nodes := listed.Since(own.Index); err == nil && len(nodes) > 0 {
		r.Groups.CompareWith(id, nodes)
	}
	return err
}
