package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/group/wal"
)

func TestJudge(t *testing.T) {
	replica := func(index uint64, whole bool, voters ...peer.ID) group.Standing {
		return group.Standing{Members: wal.Members{Index: index, Voters: voters}, Last: wal.Position{Term: 1, Index: index}, Whole: whole}
	}
	answering, removed := []peer.ID{3, 4, 5}, func(id peer.ID) bool { return id <= 2 }
	type replicas = map[peer.ID]group.Standing
	for name, tc := range map[string]struct {
		replicas replicas
		stranded bool
		want     Stranded
	}{
		"one copy is left":       {replicas{3: replica(1, true, 1, 2, 3)}, true, Stranded{Survivor: 3}},
		"it is damaged":          {replicas{3: replica(1, false, 1, 2, 3)}, true, Stranded{}},
		"a voter may return":     {replicas{3: replica(1, true, 1, 3, 9)}, true, Stranded{Survivor: 3, Awaited: []peer.ID{9}}},
		"the group has moved on": {replicas{3: replica(1, true, 1, 2, 3), 4: replica(7, true, 1, 4, 5)}, false, Stranded{Survivor: 4}},
		"equals go by ID":        {replicas{4: replica(1, true, 1, 2, 3, 4), 3: replica(1, true, 1, 2, 3, 4)}, true, Stranded{Survivor: 3}},
	} {
		got, stranded := Judge(tc.replicas, answering, removed)
		require.Equal(t, tc.stranded, stranded, name)
		require.Equal(t, tc.want.Survivor, got.Survivor, name)
		require.ElementsMatch(t, tc.want.Awaited, got.Awaited, name)
	}
}
