package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
)

func TestPicksSpanAsManyDomainsAsExist(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(1, 4).Draw(t, "zones")
		var all []member.Neighbour
		for i, machine := range rapid.SliceOfN(rapid.IntRange(0, 5), 1, 9).Draw(t, "machines") {
			all = append(all, member.Neighbour{Node: member.Node{ID: peer.ID(i + 1), Machine: fmt.Sprint(machine), Zone: fmt.Sprint(machine % zoneCount)}})
		}
		home := peer.ID(rapid.IntRange(0, len(all)).Draw(t, "home"))
		picked, err := pickAmong(all, home)
		require.NoError(t, err)
		require.Contains(t, []peer.ID{0, picked[0]}, home)
		for _, domain := range []func(member.Node) any{
			func(n member.Node) any { return n.ID }, func(n member.Node) any { return n.Machine }, func(n member.Node) any { return n.Zone },
		} {
			offered, used := map[any]bool{}, map[any]bool{}
			for _, n := range all {
				offered[domain(n.Node)] = true
			}
			for _, id := range picked {
				used[domain(all[id-1].Node)] = true
			}
			require.Len(t, used, min(len(offered), Copies))
		}
	})
}

func TestAHomeGetsOnePartnerOfItsPlatformIfTheZonesAllow(t *testing.T) {
	var all []member.Neighbour
	for i, zone := range "aabbbccc" {
		all = append(all, member.Neighbour{Node: member.Node{ID: peer.ID(i + 1), Machine: fmt.Sprint(i), Zone: string(zone), Build: 1}})
	}
	all[0].Build, all[1].Build, all[4].Build, all[7].Build = 2, 2, 2, 2
	thirds := map[peer.ID]bool{}
	for range 200 {
		picked, err := pickAmong(all, 1)
		require.NoError(t, err)
		require.Contains(t, []peer.ID{5, 8}, picked[1])
		thirds[picked[2]] = true
	}
	require.Len(t, thirds, 6, "the third is any node of the last zone")
}

func TestNodesThatAreDownOnlyFillUpAQuorum(t *testing.T) {
	nodes := []member.Neighbour{{Node: member.Node{ID: 1}}, {Node: member.Node{ID: 2, Health: member.Down}}, {Node: member.Node{ID: 3, Draining: true}}}
	_, err := pickAmong(nodes, 0)
	require.ErrorIs(t, err, ErrNoRoom)

	picked, err := pickAmong(append(nodes, member.Neighbour{Node: member.Node{ID: 4}}), 0)
	require.NoError(t, err)
	require.ElementsMatch(t, []peer.ID{1, 4}, picked[:2])
	require.Equal(t, peer.ID(2), picked[2])
}

func TestANodeWhoseNeighboursAllDrainMakesNoSingleCopy(t *testing.T) {
	_, err := pickAmong([]member.Neighbour{{Node: member.Node{ID: 1}}, {Node: member.Node{ID: 2, Draining: true}}}, 0)
	require.ErrorIs(t, err, ErrNoRoom)
}
