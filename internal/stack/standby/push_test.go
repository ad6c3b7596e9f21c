package standby

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/peer"
)

func TestACrampedNodeStandsInOnlyForAHomeThatLeaves(t *testing.T) {
	k := Keeper{KeeperOptions: KeeperOptions{
		Cramped: func(node peer.ID) bool { return node < 3 },
		HasLeft: func(id app.ID) bool { return id == "leaving" },
	}}
	require.Equal(t, []peer.ID{1, 3}, k.withRoom("staying", []peer.ID{1, 2, 3}))
	require.Equal(t, []peer.ID{1, 2, 3}, k.withRoom("leaving", []peer.ID{1, 2, 3}))
}

func TestAFirstCopyGoesToTheReplicaWithClearlyMoreRoom(t *testing.T) {
	k := Keeper{KeeperOptions: KeeperOptions{DiskFree: func(node peer.ID) int64 { return int64(node) << 30 }}}
	for own, first := range map[peer.ID]peer.ID{10: 20, 18: 18, 30: 30, 0: 0} { // 0 has not reported
		nodes := []peer.ID{own, 20}
		k.putRoomierFirst(nodes)
		require.Equal(t, first, nodes[0])
	}
}
