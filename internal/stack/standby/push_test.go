package standby

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
)

func TestACrampedNodeStandsInOnlyForAHomeThatLeaves(t *testing.T) {
	k := Keeper{KeeperOptions: KeeperOptions{
		Cramped: func(node peer.ID) bool { return node < 3 },
		HasLeft: func(id app.ID) bool { return id == "leaving" },
	}}
	require.Equal(t, []peer.ID{1, 3}, k.withRoom("staying", []peer.ID{1, 2, 3}))
	require.Equal(t, []peer.ID{1, 2, 3}, k.withRoom("leaving", []peer.ID{1, 2, 3}))
}
