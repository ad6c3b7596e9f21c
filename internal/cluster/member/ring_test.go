package member

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/peer"
)

func TestNeighboursIncludeAFarNodeOfTheSameRarePlatform(t *testing.T) {
	v := newView(50)
	for id := peer.ID(1); id <= 100; id++ {
		n := Node{ID: id, Machine: fmt.Sprint(id), Platform: 1}
		if id == 50 || id == 70 {
			n.Platform = 2
		}
		v.apply(record{Node: n}.entry())
	}
	require.ElementsMatch(t, []peer.ID{46, 47, 48, 49, 51, 52, 53, 54, 70}, v.neighbourhood().near)
}
