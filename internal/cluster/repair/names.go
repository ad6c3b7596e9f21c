package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/seats"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/wal"
)

const heldCall = "repair.held"

// ErrNameTaken means that two stacks were deployed under one name, and the directory names the other.
var ErrNameTaken = errors.New("another app has its name now: back that one up and destroy it, then recover this one again")

// FindNameless returns the stacks that the directory does not name, as after a shard was recovered
// from an old copy. It leaves out those whose shard is among the stranded, or has no quorum.
func (r *Repairer) FindNameless(ctx context.Context, stranded []Stranded) ([]app.ID, error) {
	held := r.heldAnywhere(ctx)
	var gaps directory.Gaps
	if err := r.Directory.SurveyApps(ctx, &gaps, func(a directory.App) { delete(held, directory.GroupID(a.ID)) }); err != nil {
		return nil, err
	}
	var mu sync.Mutex // guards unnamed
	var unnamed []group.ID
	lookups, lookupCtx := errgroup.WithContext(ctx)
	lookups.SetLimit(censusParallel)
	for id := range held {
		stack, isStack := directory.StackOf(id)
		shard := directory.ShardOfName(stack.Name())
		if !isStack || r.Directory.Abandoned(stack) || gaps.Has(shard) ||
			slices.ContainsFunc(stranded, func(s Stranded) bool { return s.Group == shard.Group() }) {
			continue
		}
		lookups.Go(func() error {
			named, err := r.Directory.Lookup(lookupCtx, stack.Name())
			if err != nil && !errors.Is(err, directory.ErrNotFound) {
				return fmt.Errorf("look up %s: %w", stack.Name(), err)
			}
			mu.Lock()
			defer mu.Unlock()
			if named.ID != stack {
				unnamed = append(unnamed, id)
			}
			return nil
		})
	}
	if err := lookups.Wait(); err != nil || len(unnamed) == 0 {
		return nil, err
	}
	// A destroyed stack loses its quorum before its name, so this look must come second.
	found, err := r.replicasOf(ctx, unnamed...)
	var nameless []app.ID
	for _, id := range slices.Sorted(maps.Keys(found.replicas)) {
		if _, whole := heldByQuorum(found.replicas[id]); whole {
			stack, _ := directory.StackOf(id)
			nameless = append(nameless, stack)
		}
	}
	return nameless, err
}

// heldAnywhere does without a node that fails: a stack that matters here is on others too.
func (r *Repairer) heldAnywhere(ctx context.Context) map[group.ID]bool {
	var mu sync.Mutex // guards all
	all := map[group.ID]bool{}
	_ = askEach(ctx, placement.IDs(r.upNodes()), func(ctx context.Context, node peer.ID) error {
		held, _ := peer.Call[[]group.ID](ctx, r.Members.Peers, node, heldCall, struct{}{})
		mu.Lock()
		defer mu.Unlock()
		for _, id := range held {
			all[id] = true
		}
		return nil
	})
	return all
}

func (r *Repairer) serveHeld(context.Context, peer.ID, struct{}) ([]group.ID, error) {
	return r.Groups.List(), nil
}

func heldByQuorum(replicas map[peer.ID]group.Standing) (newest wal.Members, ok bool) {
	for _, replica := range replicas {
		if replica.Members.Index >= newest.Index && len(replica.Members.Voters) > 0 {
			newest = replica.Members
		}
	}
	return newest, len(newest.Voters) > 0 && newest.Quorum(func(id peer.ID) bool { _, held := replicas[id]; return held })
}

// IsWhole reports whether a quorum of a stack's replicas answers, named or not. It asks every node.
func (r *Repairer) IsWhole(ctx context.Context, id app.ID) (bool, error) {
	found, err := r.replicasOf(ctx, directory.GroupID(id))
	_, whole := heldByQuorum(found.replicas[directory.GroupID(id)])
	return whole && !r.Directory.Abandoned(id), err
}

// Remains reports whether a node holds a stack that nobody has ended, and which others may.
func (r *Repairer) Remains(ctx context.Context, id app.ID) (held bool, silent []peer.ID, _ error) {
	if released, err := r.Directory.Released(ctx, id); err != nil || released || r.Directory.Abandoned(id) {
		return false, nil, err
	}
	found, err := r.replicasOf(ctx, directory.GroupID(id))
	return len(found.replicas) > 0, found.awaited(found.silent), err
}

// FreeNameIfLost takes the name from a stack whose nodes have all been removed.
func (r *Repairer) FreeNameIfLost(ctx context.Context, id app.ID) error {
	known, err := r.Directory.Locate(ctx, directory.GroupID(id))
	if err != nil || len(known.Voters) == 0 || slices.ContainsFunc(known.Voters, func(node peer.ID) bool { return !r.Members.Removed(node) }) {
		return err
	}
	found, err := r.replicasOf(ctx, directory.GroupID(id))
	if !known.Complete || seats.Pair(known.Members) != nil { // the directory does not name a demoted voter
		known.Joining = slices.Concat(known.Joining, found.silent)
	}
	if err != nil || len(found.replicas)+len(found.awaited(known.Joining)) > 0 {
		return err
	} else if err := r.Directory.Abandon(id); err != nil {
		return err
	}
	return r.Directory.Forget(ctx, id)
}

// CheckName fails with ErrDestroyed, or with ErrNameTaken if the stack's name belongs to another that may still exist.
// Otherwise it returns the stack that the directory names, if any.
func (r *Repairer) CheckName(ctx context.Context, id app.ID) (named directory.App, _ error) {
	if err := r.checkNotDestroyed(ctx, directory.GroupID(id)); err != nil {
		return named, err
	}
	named, err := r.Directory.Lookup(ctx, id.Name())
	if errors.Is(err, directory.ErrNotFound) {
		return named, nil
	} else if err != nil || named.ID == id || r.Directory.Abandoned(named.ID) {
		return named, err
	}
	found, err := r.replicasOf(ctx, directory.GroupID(named.ID))
	if err == nil && len(found.replicas)+len(found.awaited(slices.Concat(named.Replicas, named.Joining))) > 0 {
		err = ErrNameTaken
	}
	return named, err
}

// RestoreName gives a stack of FindNameless its name back.
func (r *Repairer) RestoreName(ctx context.Context, id app.ID) error {
	named, err := r.CheckName(ctx, id)
	if err != nil || named.ID == id {
		return err
	}
	found, err := r.replicasOf(ctx, directory.GroupID(id))
	if err != nil {
		return err
	}
	members, whole := heldByQuorum(found.replicas[directory.GroupID(id)])
	if !whole {
		return errors.New("it has no quorum")
	}
	if named.ID != "" { // destroyed, which the shard has forgotten
		if err := r.Directory.EndTenure(ctx, named); err != nil {
			return err
		} else if err := r.Directory.Release(ctx, named.ID); err != nil {
			return err
		}
	}
	tenure, err := r.Directory.NextTenure(ctx, id.Name())
	if err != nil {
		return err
	}
	tenure++ // its own is lost, so it takes one that no token has
	if err := r.Directory.ReinstateOrigin(ctx, id); err != nil {
		return err
	}
	winner, err := r.Directory.Claim(ctx, directory.App{ID: id, Replicas: members.Voters, MovedAt: members.Index, Tenure: tenure})
	if err == nil && winner.ID != id {
		return ErrNameTaken
	}
	return err
}
