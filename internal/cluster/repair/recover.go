package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/seats"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

const (
	censusCall = "repair.census"

	censusTimeout  = 20 * time.Second
	censusParallel = 64
)

// ErrUnaccounted refuses a recovery while a node may hold a newer copy, or come back to vote.
var ErrUnaccounted = errors.New("every node that may have a copy must answer or be removed")

// Stranded is a group that has no quorum among the nodes that answer.
type Stranded struct {
	Group group.ID
	// Survivor has the newest copy that is whole, or is zero if none is.
	Survivor peer.ID
	// Awaited lists its voters that do not answer, if enough of them may still come back.
	Awaited []peer.ID
	// Rivals lists the nodes with whole copies, if their histories differ. The operator then chooses the Survivor.
	Rivals []peer.ID

	pairs []peer.ID // the nodes whose replicas may be able to go on with nothing lost
}

type censusRequest struct {
	// Removed is saved before the node answers, so that no node can go on to serve one of them.
	Removed []peer.ID `cbor:"1,keyasint"`
	// Groups are asked about. If there are none, the question is for all that lack a quorum.
	Groups []group.ID `cbor:"2,keyasint,omitempty"`
}

// census is what the nodes have said of their replicas.
type census struct {
	replicas          map[group.ID]map[peer.ID]group.Standing
	answering, silent []peer.ID
	// removed is what every node that answered has saved.
	removed []peer.ID
}

func (c census) isRemoved(id peer.ID) bool { return slices.Contains(c.removed, id) }

// awaited returns those of the nodes that have not answered, and may come back.
func (c census) awaited(nodes []peer.ID) []peer.ID {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(nodes))), func(id peer.ID) bool {
		return c.isRemoved(id) || slices.Contains(c.answering, id)
	})
}

// FindStranded returns the groups that have lost their quorum, in order, and the nodes that did not answer. It asks every node: a
// survivor may have missed the last changes of members, and then names the wrong ones. A silent node holds up only the groups that name it.
func (r *Repairer) FindStranded(ctx context.Context) (_ []Stranded, silent []peer.ID, _ error) {
	suspects, err := r.replicasOf(ctx)
	if err != nil {
		return nil, nil, err
	}
	for shard := range directory.Shard(directory.Shards) { // one may have no replica left to speak for it
		suspects.replicas[shard.Group()] = nil
	}
	groups := slices.Sorted(maps.Keys(suspects.replicas))
	found, err := r.strandedAmong(ctx, suspects.answering, groups...)
	return r.withoutDestroyed(ctx, found), suspects.silent, err
}

func (r *Repairer) strandedAmong(ctx context.Context, nodes []peer.ID, groups ...group.ID) (found []Stranded, _ error) {
	c, err := r.takeCensus(ctx, nodes, groups...)
	if err != nil {
		return nil, err
	}
	for _, id := range groups {
		if s, ok := r.judge(id, c); ok {
			found = append(found, s)
		}
	}
	return found, nil
}

// judge is Judge with what the directory knows.
func (r *Repairer) judge(id group.ID, c census) (Stranded, bool) {
	s, stranded := Judge(c.replicas[id], c.answering, c.isRemoved)
	s.Group = id
	for _, node := range slices.Sorted(maps.Keys(c.replicas[id])) {
		if replica := c.replicas[id][node]; replica.Whole && seats.Pair(group.MembersOf(replica.Members)) != nil {
			s.pairs = append(s.pairs, node)
		}
	}
	shard, isShard := directory.ShardOf(id)
	if !isShard {
		stack, _ := directory.StackOf(id)
		return s, stranded && !r.Directory.Abandoned(stack)
	}
	if announced := r.Directory.Announced(shard); s.Survivor == 0 && len(s.Rivals) == 0 && announced.Index > 0 { // zero while it is being founded
		s.Awaited, stranded = c.awaited(slices.Concat(s.Awaited, announced.Voters)), true
	}
	return s, stranded
}

// Judge reports whether a group is stranded. Given the same replicas it chooses the same survivor,
// so two recoveries at once cannot make two groups of one.
func Judge(replicas map[peer.ID]group.Standing, answering []peer.ID, removed func(peer.ID) bool) (s Stranded, stranded bool) {
	var newest group.Standing
	for _, node := range slices.Sorted(maps.Keys(replicas)) {
		replica := replicas[node]
		if replica.Members.Index > newest.Members.Index || replica.Members.Index == newest.Members.Index && replica.Whole {
			newest = replica
		}
		if replica.Whole && (s.Survivor == 0 || replicas[s.Survivor].Last.Before(replica.Last)) {
			s.Survivor = node
		}
	}
	silent := func(id peer.ID) bool { return !slices.Contains(answering, id) }
	s.Awaited = slices.DeleteFunc(newest.Members.All(), func(id peer.ID) bool { return !silent(id) || removed(id) })
	for _, node := range slices.Sorted(maps.Keys(replicas)) {
		if replica := replicas[node]; replica.Whole && len(replica.Rivals) > 0 {
			s.Rivals = append(s.Rivals, node)
			s.Rivals = append(s.Rivals, slices.DeleteFunc(slices.Clone(replica.Rivals), func(id peer.ID) bool { return !replicas[id].Whole })...)
		}
	}
	if s.Rivals = slices.Compact(slices.Sorted(slices.Values(s.Rivals))); len(s.Rivals) > 0 {
		s.Survivor = 0
		return s, !slices.ContainsFunc(s.Rivals, func(id peer.ID) bool { return !replicas[id].Stranded(silent) })
	}
	return s, len(newest.Members.Voters) > 0 && newest.Stranded(silent)
}

// replicasOf asks every node about the groups, or about all that lack a quorum if none are given.
func (r *Repairer) replicasOf(ctx context.Context, groups ...group.ID) (census, error) {
	return r.takeCensus(ctx, placement.IDs(r.Members.All()), groups...)
}

// takeCensus does not wait for a node that is listed as down: a lost zone would take minutes. It fails only if ctx ends.
func (r *Repairer) takeCensus(ctx context.Context, nodes []peer.ID, groups ...group.ID) (census, error) {
	var mu sync.Mutex // guards c
	c := census{replicas: map[group.ID]map[peer.ID]group.Standing{}, removed: r.Members.Removals()}
	req := censusRequest{Removed: c.removed, Groups: groups}
	_ = askEach(ctx, nodes, func(ctx context.Context, node peer.ID) error {
		held, err := map[group.ID]group.Standing{}, peer.ErrUnreachable
		if r.isUp(node) {
			if held, err = peer.Call[map[group.ID]group.Standing](ctx, r.Members.Peers, node, censusCall, req); err != nil {
				r.Logger.Warn("a node that is up did not say what it holds", "node", r.nameOf(node), "error", err)
			}
		}
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			c.silent = append(c.silent, node)
			return nil
		}
		c.answering = append(c.answering, node)
		for id, standing := range held {
			if c.replicas[id] == nil {
				c.replicas[id] = map[peer.ID]group.Standing{}
			}
			c.replicas[id][node] = standing
		}
		return nil
	})
	return c, ctx.Err()
}

func (r *Repairer) serveCensus(ctx context.Context, _ peer.ID, req censusRequest) (map[group.ID]group.Standing, error) {
	if err := r.Members.Remove(req.Removed...); err != nil {
		return nil, err
	}
	ids := req.Groups
	if len(ids) == 0 {
		ids = r.Groups.List()
	}
	down := func(id peer.ID) bool { return !r.isUp(id) }
	// A member that has just gone silent costs each group a second, and must not make this node look silent too.
	askUntil := time.Now().Add(censusTimeout / 2)
	unasked := func(id peer.ID) bool { return down(id) || time.Now().After(askUntil) }
	var mu sync.Mutex // guards held
	held := map[group.ID]group.Standing{}
	asks, ctx := errgroup.WithContext(ctx)
	asks.SetLimit(censusParallel)
	for _, id := range ids {
		asks.Go(func() error {
			standing, err := r.Groups.Consult(ctx, id, unasked)
			switch {
			case errors.Is(err, group.ErrUnknown):
			case err != nil:
				return fmt.Errorf("read replica %s: %w", id, err)
			case len(req.Groups) > 0 || standing.Stranded(down):
				mu.Lock()
				defer mu.Unlock()
				held[id] = standing
			}
			return nil
		})
	}
	return held, asks.Wait()
}
