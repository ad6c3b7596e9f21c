package repair

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// on returns nodes with IDs from first on, one on each machine that a letter names.
func on(first peer.ID, machines string) (nodes []member.Node) {
	for i, machine := range machines {
		nodes = append(nodes, member.Node{ID: first + peer.ID(i), Machine: string(machine)})
	}
	return nodes
}

func TestRestore(t *testing.T) {
	for name, tc := range map[string]struct {
		voters     voters
		candidates []member.Node
		want       change
		ok         bool
	}{
		"grows":                        {voters{on(1, "a"), nil, 3}, on(1, "ab"), change{Fresh: 2}, true},
		"prefers another machine":      {voters{on(1, "ab"), []peer.ID{9}, 3}, on(3, "abc"), change{Old: 9, Fresh: 5}, true},
		"shares one if it must":        {voters{on(1, "ab"), []peer.ID{9}, 3}, on(3, "a"), change{Old: 9, Fresh: 3}, true},
		"keeps a lost voter till then": {voters{on(1, "ab"), []peer.ID{9}, 3}, on(1, "ab"), change{Old: 9}, false},
		"drops a lost fourth":          {voters{on(1, "abc"), []peer.ID{9}, 3}, on(4, "d"), change{Old: 9}, true},
	} {
		got, ok := tc.voters.restore(tc.candidates)
		require.Equal(t, tc.ok, ok, name)
		require.Equal(t, tc.want, got, name)
	}
}

func TestShardsReachTheirHomesAndStay(t *testing.T) {
	ring := on(1, "aabcd")
	v := voters{kept: on(11, "wxyz"), want: 3}
	for range len(v.kept) {
		c, ok := v.homeward(ring)
		require.True(t, ok)
		if v.kept = without(v.kept, c.Old); c.Fresh != 0 {
			v.kept = append(v.kept, ring[c.Fresh-1])
		}
	}
	require.ElementsMatch(t, []peer.ID{1, 3, 4}, placement.IDs(v.kept))
	_, ok := v.homeward(ring)
	require.False(t, ok)
}

func TestTheMostEndangeredGroupsAreRepairedFirst(t *testing.T) {
	due := func(name group.ID, up string, lost int, records uint64) dueJob {
		return dueJob{group: name, danger: voters{kept: on(1, up), lost: make([]peer.ID, lost)}.danger(), records: records}
	}
	want := []dueJob{
		due("one machine from its end", "aa", 1, 5),
		due("one node from its end, with data", "ab", 1, 900),
		due("one node from its end, never started", "ab", 1, 5),
		due("only moving", "abc", 0, 9000),
		due("a shard with votes to spare", "abcdef", 1, 9000),
	}
	got := slices.Clone(want)
	slices.Reverse(got)
	slices.SortStableFunc(got, dueJob.compare)
	require.Equal(t, want, got)
}

func TestANodeThatIsOlderThanEveryVoterIsTheLastChoice(t *testing.T) {
	v, candidates := voters{kept: on(1, "ab"), want: 3}, on(3, "cd")
	v.kept[0].Level, candidates[1].Level = 5, 5
	require.Equal(t, candidates, new(note).willing(v, candidates))
	v.kept[1].Level = 5
	require.Equal(t, candidates[1:], new(note).willing(v, candidates))
	require.Equal(t, candidates[:1], new(note).willing(v, candidates[:1]))
}
