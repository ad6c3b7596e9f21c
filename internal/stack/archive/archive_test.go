package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/bucket"
)

func linkAt(point, from, first uint64, written time.Time) []object {
	at := place{Point: point, From: from, First: first}
	return []object{{bucket.Entry{Name: linkSuffix, Written: written}, at}, {bucket.Entry{Name: dataSuffix, Written: written}, at}}
}

func TestAChainGoesOnlyOnceNothingCanBuildOnIt(t *testing.T) {
	now := time.Now()
	long := now.Add(-oldChainsStay - time.Second)
	old := slices.Concat(linkAt(2, 1, 1, long), linkAt(1, 0, 1, long))
	require.Equal(t, old, superseded(slices.Concat(linkAt(5, 0, 5, long), old), now))
	require.Empty(t, superseded(old, now))
	require.Empty(t, superseded(slices.Concat(linkAt(5, 0, 5, now), old), now))
	require.Empty(t, superseded(slices.Concat(linkAt(5, 0, 5, long)[1:], old), now), "the new chain has no link")
	require.Empty(t, superseded(slices.Concat(linkAt(6, 2, 1, long), linkAt(5, 0, 5, long), old), now), "another node went on with the old chain")
}

func TestAChainThatLacksAnyObjectIsNotBuiltOn(t *testing.T) {
	chain := slices.Concat(linkAt(3, 2, 1, time.Time{}), linkAt(2, 1, 1, time.Time{}), linkAt(1, 0, 1, time.Time{}))
	require.True(t, isWhole(chain[0].place, chain))
	for i := range chain {
		require.False(t, isWhole(chain[0].place, slices.Concat(chain[:i], chain[i+1:])), i)
	}
}

func TestALinkBuildsOnlyOnAPointOfThisHistory(t *testing.T) {
	state := ledger.State{DBBytes: 100, History: ledger.History{Points: ledger.Points{{ID: 1, UnixMS: 1, DB: 1}, {ID: 2, DB: 2}}}}
	last := link{place: place{Point: 1, First: 1}, At: state.History.Points[:1]}
	next, _ := nextLink(last, state)
	require.Equal(t, place{Point: 2, From: 1, First: 1}, next.place)

	rival, large := last, last
	rival.At, large.Bytes = ledger.Points{{ID: 1, UnixMS: 7, DB: 1}}, 101
	for _, last := range []link{rival, large, {}} {
		next, from := nextLink(last, state)
		require.Equal(t, place{Point: 2, First: 2}, next.place)
		require.Zero(t, from)
	}
}
