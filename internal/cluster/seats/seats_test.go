package seats_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/seats"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

type nodes map[peer.ID]seats.Node

// view has every other node up, with room.
func (n nodes) view() seats.View {
	return func(id peer.ID) seats.Node {
		if node, ok := n[id]; ok {
			return node
		}
		return up(seats.Roomy)
	}
}

func up(disk seats.Disk) seats.Node { return seats.Node{Up: true, Disk: disk, Level: format.Current} }

var (
	away    = seats.Node{AwayFor: time.Hour}
	removed = seats.Node{AwayFor: 2 * time.Hour, Removed: true}

	three     = group.Members{Voters: []peer.ID{1, 2, 3}}
	pair      = group.Members{Voters: []peer.ID{1, 2}, Learners: []peer.ID{3}}
	replacing = group.Members{Voters: []peer.ID{1, 2}, Learners: []peer.ID{3, 4}}
	demoting  = group.Members{Voters: []peer.ID{1, 2}, Leaving: []peer.ID{3}, Outgoing: []peer.ID{1, 2, 3}}
	promoting = group.Members{Voters: []peer.ID{1, 2, 3}, Outgoing: []peer.ID{1, 2}}
)

func TestOnlyAPairThatIsFitIsLeftAlone(t *testing.T) {
	require.EqualValues(t, 3, nodes{3: away, 2: up(seats.Short)}.view().ToDemote(three, time.Minute))
	require.EqualValues(t, 3, nodes{3: away}.view().ToDemote(group.Members{Voters: three.Voters, Learners: []peer.ID{4}}, time.Minute))
	for why, n := range map[string]nodes{
		"not for long":  {3: {AwayFor: time.Second}},
		"removed":       {3: removed},
		"left behind":   {3: away, 2: up(seats.Behind)},
		"full":          {3: away, 1: up(seats.Failed)},
		"only full":     {1: up(seats.Failed)},
		"two away":      {3: away, 2: away},
		"an old reader": {3: away, 2: {Up: true, Level: format.Oldest}},
	} {
		require.Zero(t, n.view().ToDemote(three, time.Minute), why)
	}
	require.Zero(t, nodes{3: away}.view().ToDemote(promoting, 0))
}

func TestADemotedVoterKeepsItsSeat(t *testing.T) {
	require.Contains(t, seats.Holders(pair), peer.ID(3))
	require.Contains(t, seats.Holders(demoting), peer.ID(3))
	require.NotContains(t, seats.Holders(group.Members{Voters: three.Voters, Learners: []peer.ID{4}}), peer.ID(4))
	require.EqualValues(t, 3, nodes{3: away}.view().Demoted(replacing))
	require.EqualValues(t, 3, nodes{3: away, 4: {AwayFor: time.Minute}}.view().Demoted(replacing))
	require.EqualValues(t, 3, nodes{3: away, 4: removed}.view().Demoted(replacing))
	require.Zero(t, nodes{}.view().Demoted(pair))
}

func TestWhoGoesOnWithoutWhom(t *testing.T) {
	for _, m := range []group.Members{pair, demoting, promoting} {
		for _, bad := range []seats.Node{removed, up(seats.Failed)} {
			view := nodes{2: bad}.view()
			require.EqualValues(t, 2, view.Burden(m))
			heir, _ := view.Heir(m, 1, 2)
			require.EqualValues(t, 3, heir)
		}
		require.EqualValues(t, 2, nodes{}.view().Burden(m, 2))
		require.Zero(t, nodes{2: away}.view().Burden(m), "it may return, and vouch for an old disk")
		require.Zero(t, nodes{1: up(seats.Behind), 2: up(seats.Failed)}.view().Burden(m))
	}
	require.Zero(t, nodes{2: removed}.view().Burden(three))
	for third, wantOpen := range map[seats.Node]bool{away: false, removed: true, up(seats.Failed): true} {
		heir, isOpen := nodes{2: removed, 3: third}.view().Heir(pair, 1, 2)
		require.Zero(t, heir)
		require.Equal(t, wantOpen, isOpen, third)
	}
}

func TestANodeIsNotSparedBesideOneThatCouldNotStandIn(t *testing.T) {
	first := []peer.ID{1}
	require.NoError(t, nodes{}.view().CanSpare(three, first))
	require.NoError(t, nodes{1: up(seats.Short)}.view().CanSpare(three, first))
	require.NoError(t, nodes{1: up(seats.Short), 2: up(seats.Short)}.view().CanSpare(three, first), "it writes no better with it")
	require.Equal(t, &group.Unfit{Node: 3, Why: "is short of disk"}, nodes{3: up(seats.Short)}.view().CanSpare(three, first))
	require.Equal(t, &group.Unfit{Node: 3, Why: "is down"}, nodes{3: away}.view().CanSpare(pair, first))
	require.ErrorContains(t, nodes{}.view().CanSpare(pair, first), "only 2")
	require.ErrorContains(t, nodes{}.view().CanSpare(three, []peer.ID{1, 2}), "2 of its 3")
}
