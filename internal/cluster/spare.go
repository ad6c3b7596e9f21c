package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/cluster/seats"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

const spareParallel = 64

// Obstacles says, for each group held here that could not do without these nodes for a while, why not.
func (c *Cluster) Obstacles(ctx context.Context, leaving []peer.ID) []string {
	held, view := c.Groups.List(), c.freshSeats(ctx)
	found := make([]string, len(held))
	var checks errgroup.Group
	checks.SetLimit(spareParallel)
	for i, id := range held {
		checks.Go(func() error {
			err := c.canSpare(ctx, view, id, leaving)
			if unfit, ok := errors.AsType[*group.Unfit](err); ok {
				found[i] = fmt.Sprintf("%s: %s %s", repair.NameOf(id), c.Members.Name(unfit.Node), unfit.Why)
			} else if err != nil && c.Groups.Holds(id) {
				found[i] = fmt.Sprintf("%s: %v", repair.NameOf(id), err)
			}
			return nil
		})
	}
	_ = checks.Wait()
	return slices.DeleteFunc(found, func(why string) bool { return why == "" })
}

// freshSeats asks the partners about their disks. Their last probes are seconds old, and not all of them are probed.
func (c *Cluster) freshSeats(ctx context.Context) seats.View {
	var loads sync.Map
	var calls sync.WaitGroup
	for _, id := range slices.DeleteFunc(c.Partners(), c.IsDown) {
		calls.Go(func() {
			if load := c.Members.AskLoad(ctx, id); load != nil {
				loads.Store(id, *load)
			}
		})
	}
	calls.Wait()
	return seats.ViewOf(c.Members, func(id peer.ID) member.Load {
		if load, answered := loads.Load(id); answered {
			return load.(member.Load)
		}
		return c.Members.LoadOf(id)
	}, c.room.freeBytes)
}

// Partners returns the other nodes that the groups held here count on.
func (c *Cluster) Partners() []peer.ID {
	partners := map[peer.ID]bool{}
	for _, id := range c.Groups.List() {
		members, _ := c.Groups.Members(id) // one that cannot be read is an obstacle
		for _, node := range seats.Holders(members) {
			partners[node] = true
		}
	}
	delete(partners, c.Peers.Self())
	return slices.Sorted(maps.Keys(partners))
}

func (c *Cluster) canSpare(ctx context.Context, view seats.View, id group.ID, leaving []peer.ID) error {
	members, err := c.Groups.Members(id)
	if err != nil {
		return err
	}
	if err := view.CanSpare(members, leaving); err != nil {
		return err
	}
	return c.Groups.CheckVoters(ctx, id)
}
