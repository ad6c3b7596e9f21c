package archive

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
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

func TestAnAppThatCameAndWentBetweenTwoRostersStaysDestroyed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, err := bucket.Open(t.TempDir(), "key")
		require.NoError(t, err)
		ctx, l := t.Context(), Lineage{store, "own"}
		a := &Archiver{Options: Options{Roster: func(context.Context) (Roster, error) { return Roster{}, nil }}, lineage: l}
		chosen := func() []app.ID {
			roster, err := l.Roster(ctx)
			require.NoError(t, err)
			ids, err := l.Choose(ctx, roster, "")
			require.NoError(t, err)
			return ids
		}
		saved, err := a.saveRoster(ctx)
		require.NoError(t, err)
		require.Equal(t, rosterEvery, saved.pause())
		time.Sleep(time.Second)
		brief := link{At: ledger.Points{{ID: 1, UnixMS: time.Now().UnixMilli()}}}
		require.NoError(t, l.save(ctx, l.pathOf("brief.a", place{Point: 1, First: 1})+linkSuffix, brief))
		require.Equal(t, []app.ID{"brief.a"}, chosen())
		time.Sleep(rosterEvery)
		_, err = a.saveRoster(ctx)
		require.NoError(t, err)
		require.Empty(t, chosen())
	})
}

func TestAnEarlierAppOfANameDoesNotStandInForADamagedOne(t *testing.T) {
	for _, ids := range [][]app.ID{{"shop.a", "shop.b"}, {"shop.b", "shop.a"}} {
		for _, damaged := range ids {
			dir := t.TempDir()
			store, err := bucket.Open(dir, "key")
			require.NoError(t, err)
			l := Lineage{store, "own"}
			for i, id := range ids {
				name, made := l.pathOf(id, place{Point: 1, First: 1})+linkSuffix, time.Unix(int64(i+1), 0)
				require.NoError(t, l.save(t.Context(), name, link{At: ledger.Points{{ID: 1, UnixMS: made.UnixMilli()}}}))
				if id == damaged {
					require.NoError(t, os.Truncate(filepath.Join(dir, name), 1))
				}
				require.NoError(t, os.Chtimes(filepath.Join(dir, name), made, made))
			}
			chosen, err := l.Choose(t.Context(), Roster{UnixMS: 9000}, "shop")
			require.NoError(t, err)
			require.Equal(t, ids[1:], chosen, "both were destroyed, and %s is damaged", damaged)
			if damaged == ids[1] {
				chosen, err = l.Choose(t.Context(), Roster{UnixMS: 1500, Apps: map[app.ID]bool{ids[0]: true}}, "")
				require.NoError(t, err)
				require.Equal(t, ids[:1], chosen, "a copy of the archive has later dates, so they cannot overrule the roster")
			}
		}
	}
}

func TestANodeLeavesALineageThatTheClusterHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var name atomic.Value
		steps := make(chan string, 4)
		name.Store("old")
		go followLineage(t.Context(), func() (string, error) { return name.Load().(string), nil }, func(ctx context.Context, name string) {
			steps <- "begin " + name
			<-ctx.Done()
			steps <- "end " + name
		})
		time.Sleep(3 * surveyEvery)
		name.Store("new")
		time.Sleep(2 * surveyEvery)
		require.Len(t, steps, 3)
		require.Equal(t, []string{"begin old", "end old", "begin new"}, []string{<-steps, <-steps, <-steps})
	})
}
