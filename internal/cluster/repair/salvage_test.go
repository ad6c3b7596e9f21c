package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/member"
)

func TestARecoveryPairsWithACrampedNodeOnlyIfThereIsNoOther(t *testing.T) {
	self := []member.Node{{ID: 1, Health: member.Up}}
	full, roomy := member.Neighbour{Node: member.Node{ID: 2, Health: member.Up}}, member.Neighbour{Node: member.Node{ID: 3, Health: member.Up}}
	full.Cramped = true
	require.Equal(t, []member.Node{roomy.Node}, possiblePartners(self, []member.Neighbour{full, roomy}))
	require.Equal(t, []member.Node{full.Node}, possiblePartners(self, []member.Neighbour{full}))
}
