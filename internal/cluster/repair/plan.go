package repair

import (
	"cmp"
	"slices"

	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/peer"
)

// change is one step of a group's membership. Either node may be zero.
type change struct {
	Old   peer.ID `cbor:"1,keyasint"`
	Fresh peer.ID `cbor:"2,keyasint"`
	// KeepsPlace leaves Old as a learner. If it returns, it catches up by a diff instead of deleting its copy.
	KeepsPlace bool `cbor:"3,keyasint,omitempty"`
}

func (c change) isDemotion() bool { return c.KeepsPlace && c.Fresh == 0 }

// voters is a group's voters, sorted by what has become of their nodes.
type voters struct {
	kept []member.Node // up, or down for too short a time to give up on
	lost []peer.ID
	want int // copies
}

// shardCopies grows with the cluster. A shard serves a share of all names, and in a
// large fleet some two of any three nodes fail together sooner or later.
func shardCopies(nodes int) int {
	switch {
	case nodes >= 100:
		return 7
	case nodes >= 12:
		return 5
	}
	return placement.Copies
}

func (v voters) count() int { return len(v.kept) + len(v.lost) }

func (v voters) up() []member.Node {
	return slices.DeleteFunc(slices.Clone(v.kept), func(n member.Node) bool { return n.Health != member.Up })
}

func (v voters) hasQuorum() bool { return 2*len(v.up()) > v.count() }

// danger ranks groups by how few more failures their quorum would bear, and then by how
// much of their fate the voters that are up share.
func (v voters) danger() (score int) {
	up := v.up()
	for i, n := range up {
		score += placement.Overlap(up[:i], n)
	}
	const perVoter = 1 << 10 // more than any overlap
	return score - perVoter*(len(up)-v.count()/2)
}

// healthy says that a voluntary move puts nothing at risk.
func (v voters) healthy() bool { return len(v.up()) == v.count() }

// mayHaveOutgrown says that the group's format level may be higher than a node knows.
func (v voters) mayHaveOutgrown(n member.Node) bool {
	return !slices.ContainsFunc(v.kept, func(voter member.Node) bool { return voter.Level <= n.Level })
}

func without(nodes []member.Node, id peer.ID) []member.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n member.Node) bool { return n.ID == id })
}

// recruit returns the first candidate that goes best with held, and is not among taken.
func recruit(held, taken, candidates []member.Node) (member.Node, bool) {
	takenIDs := placement.IDs(taken)
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(n member.Node) bool {
		return n.Health != member.Up || n.Draining || slices.Contains(takenIDs, n.ID)
	})
	if grown := placement.Add(held, candidates); len(grown) > len(held) {
		return grown[len(held)], true
	}
	return member.Node{}, false
}

// restore returns the step that gives a group its full number of copies again.
// A lost voter stays until there is a node to take its place: it may yet return.
func (v voters) restore(candidates []member.Node) (c change, ok bool) {
	if len(v.lost) > 0 {
		c.Old = v.lost[0]
	}
	if len(v.kept) >= v.want {
		return c, c.Old != 0
	}
	fresh, ok := recruit(v.kept, v.kept, candidates)
	c.Fresh = fresh.ID
	return c, ok
}

// surplus returns the voter to drop after a move that was cut short, other than one that must stay.
func (v voters) surplus(stays peer.ID) member.Node {
	cost := func(n member.Node) int {
		if n.Draining {
			return 1 << 10
		}
		return placement.Overlap(without(v.kept, n.ID), n)
	}
	return slices.MaxFunc(without(v.kept, stays), func(a, b member.Node) int { return cmp.Or(cost(a)-cost(b), cmp.Compare(a.ID, b.ID)) })
}

// isLopsided says that some voters share a zone or a machine and others do not. A fourth voter
// raises the quorum to three, which such a domain would take with it.
func (v voters) isLopsided() bool {
	overlaps := map[int]bool{}
	for i, n := range v.kept {
		for _, other := range v.kept[:i] {
			overlaps[placement.Overlap([]member.Node{other}, n)] = true
		}
	}
	return len(overlaps) > 1
}

// homeward returns the step that brings a shard closer to the nodes where it
// belongs: the first that follow its point on the ring, in separate failure domains.
func (v voters) homeward(ring []member.Node) (c change, ok bool) {
	ring = slices.DeleteFunc(slices.Clone(ring), func(n member.Node) bool { return n.Draining })
	homes := placement.Spread(nil, ring, v.want)
	for _, n := range v.kept {
		if !slices.Contains(placement.IDs(homes), n.ID) && (c.Old == 0 || n.Draining) {
			c.Old = n.ID
		}
	}
	fresh, ok := recruit(without(v.kept, c.Old), v.kept, homes)
	c.Fresh = fresh.ID
	return c, c.Old != 0 && (ok || len(v.kept) > max(len(homes), placement.Copies))
}

// successor returns the candidate to take over self's replica, and by how much
// that lessens the failure domains which the group's replicas share.
func (v voters) successor(self member.Node, candidates []member.Node) (n member.Node, gain int, ok bool) {
	others := without(v.kept, self.ID)
	n, ok = recruit(others, v.kept, candidates)
	return n, placement.Overlap(others, self) - placement.Overlap(others, n), ok
}
