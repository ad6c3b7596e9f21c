package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/seats"
	"tidewell/internal/damage"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/wait"
)

const sharedCall = "repair.shared"

// ErrStillNeeded ends the drain of a node that is down, and whose replicas cannot be replaced.
var ErrStillNeeded = errors.New("it is down and retired, but keep its disk")

// retire has the survivors replace a silent node's replicas. It returns once no group counts on
// the node, or the node is back.
func (r *Repairer) retire(ctx context.Context, id peer.ID, report func(Progress)) (back bool, _ error) {
	r.Members.Retire(id)
	// Shards go first, as only the directory knows the stacks that have no replica up.
	for _, find := range []func(context.Context, peer.ID) (map[group.ID]group.Members, error){r.shardsOn, r.stacksOn} {
		left, err := find(ctx, id)
		if errors.Is(err, directory.ErrSlow) && ctx.Err() == nil { // the shards that have answered need no election now
			left, err = find(ctx, id)
		}
		if err != nil {
			return false, fmt.Errorf("%w, as its apps cannot be listed: %w", ErrStillNeeded, err)
		}
		for len(left) > 0 {
			stuck, err := r.dropReplaced(ctx, id, left)
			switch {
			case r.isUp(id):
				return true, nil
			case err != nil:
				report(Progress{len(left), err.Error()})
			case len(stuck) > 0 && len(stuck) == len(left):
				return false, fmt.Errorf("%w: %s", ErrStillNeeded, summarize(stuck))
			case len(left) > 0:
				report(Progress{len(left), summarize(stuck)})
			}
			if len(left) > 0 && !wait.For(ctx, r.Tick) {
				return false, ctx.Err()
			}
		}
	}
	return r.isUp(id), nil
}

func (r *Repairer) shardsOn(_ context.Context, id peer.ID) (map[group.ID]group.Members, error) {
	found := map[group.ID]group.Members{}
	for shard := range directory.Shard(directory.Shards) {
		if members := r.Directory.Announced(shard); slices.Contains(members.Voters, id) {
			found[shard.Group()] = members
		}
	}
	return found, nil
}

// stacksOn asks the nodes too, as the directory learns of a move only after it.
func (r *Repairer) stacksOn(ctx context.Context, id peer.ID) (map[group.ID]group.Members, error) {
	var mu sync.Mutex // guards found
	found := map[group.ID]group.Members{}
	err := askEach(ctx, placement.IDs(r.upNodes()), func(ctx context.Context, node peer.ID) error {
		shared, err := peer.Call[map[group.ID]group.Members](ctx, r.Members.Peers, node, sharedCall, id)
		if isUnserved(err) || !r.isUp(node) {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(found, shared)
		return err
	})
	if err != nil {
		return nil, err
	}
	const pageSize = 500
	for after := ""; ; {
		page, err := r.Directory.Apps(ctx, "", after, pageSize, nil)
		for _, a := range page {
			if stack := directory.GroupID(a.ID); slices.Contains(a.Replicas, id) && found[stack].Index <= a.MovedAt {
				found[stack] = group.Members{Voters: a.Replicas, Index: a.MovedAt}
			}
			after = a.ID.Name()
		}
		if err != nil || len(page) < pageSize {
			return found, err
		}
	}
}

func (r *Repairer) serveShared(_ context.Context, _ peer.ID, with peer.ID) (map[group.ID]group.Members, error) {
	shared := map[group.ID]group.Members{}
	for _, id := range r.Groups.List() {
		members, err := r.Groups.Members(id)
		if damage.Unsure(err) {
			return nil, fmt.Errorf("read replica %s: %w", id, err)
		} else if slices.Contains(seats.Holders(members), with) {
			shared[id] = members
		}
	}
	return shared, nil
}

// dropReplaced deletes from left the groups that do without the node, and says of others why they cannot.
func (r *Repairer) dropReplaced(ctx context.Context, node peer.ID, left map[group.ID]group.Members) (stuck []string, _ error) {
	up := r.upNodes()
	found, err := r.takeCensus(ctx, placement.IDs(up), slices.Collect(maps.Keys(left))...)
	if err != nil || len(found.silent) > 0 {
		return nil, errors.New("a node that is listed as up does not answer")
	}
	replicas := found.replicas
	for id, known := range left {
		newest, whole := heldByQuorum(replicas[id])
		if newest.Index < known.Index || len(newest.Voters) == 0 {
			newest, whole = wal.Members{Voters: known.Voters, Learners: known.Learners}, false
		}
		stack, _ := directory.StackOf(id)
		isNeeded := slices.Contains(seats.Holders(group.MembersOf(newest)), node)
		switch {
		case whole && !isNeeded, r.Directory.Abandoned(stack), len(replicas[id]) == 0 && r.isUnnamed(ctx, id):
			delete(left, id)
		case len(replicas[id]) == 0 || !newest.Quorum(r.isUp):
			stuck = append(stuck, fmt.Sprintf("%s has no quorum without %s", NameOf(id), r.namesOfSilent(newest.Voters)))
		case len(up) < placement.Copies && isNeeded:
			stuck = append(stuck, NameOf(id)+" has no other node to go to")
		}
	}
	return stuck, nil
}

// isUnnamed tells a stack that was destroyed meanwhile from one whose nodes are all down.
func (r *Repairer) isUnnamed(ctx context.Context, id group.ID) bool {
	listed, err := r.Directory.Locate(ctx, id)
	return err == nil && len(listed.Voters) == 0
}

func (r *Repairer) upNodes() []member.Node {
	return slices.DeleteFunc(r.Members.All(), func(n member.Node) bool { return n.Health != member.Up })
}
