package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
)

func TestASlowNodeGetsANewStackOnlyAsItsLastCopy(t *testing.T) {
	var nodes []member.Neighbour
	for i := range 4 {
		nodes = append(nodes, member.Neighbour{Node: member.Node{ID: peer.ID(i + 1), Machine: fmt.Sprint(i), Slow: i == 0}, Load: member.Load{FreeBytes: 1 << 40, Replicas: 100 * i}})
	}
	picked, err := pickAmong(nodes, 0)
	require.NoError(t, err)
	require.ElementsMatch(t, []peer.ID{2, 3, 4}, picked)
	picked, err = pickAmong(nodes[:3], 0)
	require.NoError(t, err)
	require.Len(t, picked, 3)
	require.NotEqual(t, peer.ID(1), picked[0])
}
