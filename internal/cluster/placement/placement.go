// Package placement chooses the nodes that hold a group's replicas.
//
// A stack's replicas come from the neighbourhood of one random node. That bounds
// how many nodes each one talks to, and the number of node triples whose loss
// would take a stack with it. Within a neighbourhood, separate zones come first,
// then separate machines, then a replica that can run the home's images, then the least load.
package placement

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
)

// Copies is the number of replicas that a group has, given enough nodes.
const Copies = 3

const (
	pickCall    = "placement.pick"
	pickTimeout = time.Second
	anchorTries = 3
)

// ErrNoRoom means that too few nodes are up for a new stack to have a quorum.
var ErrNoRoom = errors.New("too few nodes are up and not draining")

// ErrNoSuchNode refuses a home that cannot take a stack.
var ErrNoSuchNode = errors.New("no such node")

// Placer places stacks.
type Placer struct {
	members    *member.List
	refreshing sync.Map // by peer.ID
}

// New returns a Placer, and serves other nodes' picks from this node's neighbourhood.
func New(members *member.List) *Placer {
	p := &Placer{members: members}
	peer.Handle(members.Peers, pickCall, func(_ context.Context, _ peer.ID, home peer.ID) ([]peer.ID, error) {
		return p.pickHere(members.Neighbours(), home)
	})
	return p
}

// pickHere then asks the picked for their loads. A burst of deploys would otherwise all go to those that were lightest at the last probe.
func (p *Placer) pickHere(neighbours []member.Neighbour, home peer.ID) ([]peer.ID, error) {
	picked, err := pickAmong(neighbours, home)
	for _, n := range neighbours[1:] {
		if n.Health != member.Up || !slices.Contains(picked, n.ID) {
			continue
		}
		if _, isAsked := p.refreshing.LoadOrStore(n.ID, true); !isAsked {
			go func() {
				defer p.refreshing.Delete(n.ID)
				p.members.Refresh(context.Background(), n.ID)
			}()
		}
	}
	return picked, err
}

// Pick returns the replicas for a new stack, its preferred home first.
func (p *Placer) Pick(ctx context.Context) ([]peer.ID, error) {
	local := p.members.Neighbours()
	for try := 0; try < anchorTries && len(local) < p.members.Count(); try++ {
		anchor := p.members.Random()
		if anchor.Health != member.Up {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, pickTimeout)
		picked, err := peer.Call[[]peer.ID](callCtx, p.members.Peers, anchor.ID, pickCall, peer.ID(0))
		cancel()
		if err == nil || ctx.Err() != nil {
			return picked, err
		}
	}
	return p.pickHere(local, 0)
}

// PickAt is Pick with a home that the user chose, by name.
func (p *Placer) PickAt(ctx context.Context, name string) ([]peer.ID, error) {
	home, ok := p.members.ByName(name)
	if !ok || home.Health != member.Up || home.Draining {
		return nil, fmt.Errorf("%w: %q is not among those that `tidewell nodes` lists as up", ErrNoSuchNode, name)
	}
	return peer.Call[[]peer.ID](ctx, p.members.Peers, home.ID, pickCall, home.ID)
}

// pickAmong fills up with nodes that are down, if it must and a quorum is up: in a
// small cluster they are the only third copy to be had. Only a node that is alone makes a single copy.
func pickAmong(neighbours []member.Neighbour, home peer.ID) ([]peer.ID, error) {
	var chosen, up, slow, down []member.Node
	for _, n := range ByLoad(neighbours) {
		switch {
		case n.Draining:
		case n.ID == home:
			chosen = append(chosen, n)
		case n.Health == member.Up && (n.Slow || n.Short):
			slow = append(slow, n)
		case n.Health == member.Up:
			up = append(up, n)
		default:
			down = append(down, n)
		}
	}
	for range Copies - len(chosen) {
		chosen = Add(chosen, slices.Concat(up, slow))
	}
	if len(chosen) == 0 || len(chosen) == 1 && len(neighbours) > 1 {
		return nil, ErrNoRoom
	}
	if home == 0 {
		homeFirst(chosen, neighbours)
	}
	return IDs(Spread(chosen, down, Copies)), nil
}

// homeFirst puts first the one of the chosen with the fewest wakes, among those of the first one's platform.
func homeFirst(chosen []member.Node, neighbours []member.Neighbour) {
	for _, n := range lightestBy(neighbours, wakes) {
		if i := slices.Index(IDs(chosen), n.ID); i >= 0 && !n.Slow && !n.Short && n.RunsImagesOf(chosen[0]) && chosen[0].RunsImagesOf(n) {
			chosen[0], chosen[i] = chosen[i], chosen[0]
			return
		}
	}
}

// Add is Spread for one more node. Of the best, it takes one that can run the images of
// the first held node which has no such partner yet.
func Add(held, candidates []member.Node) []member.Node {
	rank := func(c member.Node) int {
		for i, h := range held {
			isPartner := func(other member.Node) bool { return other.ID != h.ID && other.RunsImagesOf(h) }
			if isPartner(c) && !slices.ContainsFunc(held, isPartner) {
				return i
			}
		}
		return len(held)
	}
	candidates = slices.SortedStableFunc(slices.Values(candidates), func(a, b member.Node) int { return rank(a) - rank(b) })
	return Spread(held, candidates, len(held)+1)
}

// Spread adds candidates to held until it has size nodes or they run out. Each time
// it takes the first that shares the fewest failure domains with those before it.
func Spread(held, candidates []member.Node, size int) []member.Node {
	held = slices.Clone(held)
	for len(held) < size {
		rest := slices.DeleteFunc(slices.Clone(candidates), func(c member.Node) bool { return slices.Contains(IDs(held), c.ID) })
		if len(rest) == 0 {
			break
		}
		held = append(held, slices.MinFunc(rest, func(a, b member.Node) int { return Overlap(held, a) - Overlap(held, b) }))
	}
	return held
}

// Overlap scores how much of n's fate the held nodes share. One machine counts
// for more than any number of zones.
func Overlap(held []member.Node, n member.Node) (score int) {
	for _, h := range held {
		if h.Machine == n.Machine {
			score += 2 * Copies
		}
		if h.Zone == n.Zone {
			score++
		}
	}
	return score
}

// IDs returns the nodes' IDs, in order.
func IDs(nodes []member.Node) []peer.ID {
	ids := make([]peer.ID, len(nodes))
	for i, n := range nodes {
		ids[i] = n.ID
	}
	return ids
}
