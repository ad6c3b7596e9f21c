package api

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
)

func TestABookIsOwedOnlyIfItsOwnShardsLackNothingButRoom(t *testing.T) {
	shards := [][]peer.ID{{1, 2, 3}, {3, 4, 5}}
	for name, c := range map[string]struct {
		down, short []peer.ID
		owed        bool
	}{
		"a stranger's disk is short":     {short: []peer.ID{6}},
		"one disk of three is short":     {short: []peer.ID{3}},
		"an outage beside a short disk":  {down: []peer.ID{1, 2}, short: []peer.ID{3}},
		"the name's shard has no quorum": {down: []peer.ID{4, 5}, short: []peer.ID{1, 2}},
		"two disks are short":            {short: []peer.ID{1, 2}, owed: true},
		"the quorum needs a short disk":  {down: []peer.ID{1}, short: []peer.ID{2}, owed: true},
	} {
		among := func(nodes []peer.ID) func(peer.ID) bool {
			return func(node peer.ID) bool { return slices.Contains(nodes, node) }
		}
		require.Equal(t, c.owed, lacksOnlyRoom(shards, among(c.down), among(c.short)), name)
	}
}
