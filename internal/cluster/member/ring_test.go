package member

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
)

func TestNeighboursIncludeAFarNodeOfTheSameRarePlatform(t *testing.T) {
	v := newView(50)
	for id := peer.ID(1); id <= 100; id++ {
		n := Node{ID: id, Machine: fmt.Sprint(id), Build: 1}
		if id == 50 || id == 70 {
			n.Build = 2
		}
		v.apply(record{Node: n}.entry())
	}
	require.ElementsMatch(t, []peer.ID{46, 47, 48, 49, 51, 52, 53, 54, 70}, v.neighbourhood().near)
}

func TestEveryNodeIsTheMateOfAsManyOthers(t *testing.T) {
	for zones, each := range map[int]int{1: 9, 2: 10, 3: 9, 10: 15} {
		var nodes []Node
		for i := range 300 { // the zones lie in long runs, as they do by chance here and there
			nodes = append(nodes, Node{ID: peer.ID(i + 1), Zone: fmt.Sprint(i / 10 % zones)})
		}
		chosen := map[peer.ID]int{}
		for _, n := range nodes {
			for _, id := range Mates(n, nodes) {
				chosen[id]++
			}
		}
		for _, n := range nodes {
			require.Equal(t, each, chosen[n.ID], "in %d zones", zones)
		}
	}
}
