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
	"tidewell/internal/cluster/directory"
	"tidewell/internal/format"
	"tidewell/internal/stack"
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
			require.Equal(t, ids[1], Choose(catalog(t, l, Roster{UnixMS: 9000}))["shop"].ID, "both were destroyed, and %s is damaged", damaged)
			if damaged == ids[1] {
				roster := Roster{UnixMS: 1500, Apps: map[app.ID]bool{ids[0]: true}}
				require.Equal(t, ids[0], Choose(catalog(t, l, roster))["shop"].ID, "a copy of the archive has later dates, so they cannot overrule the roster")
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

func TestOnlyAChainThatTheNewestDescendsFromIsDeleted(t *testing.T) {
	now := time.Now()
	long := now.Add(-oldChainsStay - time.Second)
	old := slices.Concat(linkAt(2, 1, 1, long), linkAt(1, 0, 1, long))
	stored := link{place: old[0].place, At: ledger.Points{{ID: 2, UnixMS: 2}}, Nonce: 7, Links: mostLinks}
	deleted := func(nonce uint64, objects []object, points ...ledger.Point) []object {
		state := ledger.State{Nonce: nonce, History: ledger.History{Points: append(points, ledger.Point{ID: 5, UnixMS: 5})}}
		next, _ := nextLink(stored, state)
		next.Continues = continuedBy(next, stored, state)
		return superseded(ownLine(next, slices.Concat(linkAt(5, 0, 5, long), objects)), now)
	}
	require.Equal(t, old, deleted(8, old, stored.point()))
	require.Equal(t, old, deleted(7, old), "the point was thinned out within its epoch")
	require.Empty(t, deleted(8, old), "the log went back, and grew past the stored point")
	require.Empty(t, deleted(8, old, ledger.Point{ID: 2, UnixMS: 3}), "another point has that number")
	require.Empty(t, deleted(8, slices.Concat(linkAt(3, 2, 1, long), old), stored.point()), "a former home added to the old chain")
}

func TestNoEarlierPointStandsInForALostLink(t *testing.T) {
	a, ctx := archiverInFolder(t), t.Context()
	first, second := link{place: place{Point: 1, First: 1}}, link{place: place{Point: 2, From: 1, First: 1}}
	require.NoError(t, a.saveLink(ctx, "shop.a", first))
	require.NoError(t, a.saveLink(ctx, "shop.a", second))
	require.NoError(t, a.lineage.Bucket.Remove(ctx, a.lineage.pathOf("shop.a", second.place)+linkSuffix))
	_, err := a.lineage.linkTo(ctx, "shop.a", 0)
	require.ErrorIs(t, err, bucket.ErrMissing)
	require.ErrorContains(t, err, "2-1-1.link")
	asked, err := a.lineage.linkTo(ctx, "shop.a", 1)
	require.NoError(t, err)
	require.Equal(t, first.place, asked.place)
}

func TestAWeeklyScrubFindsDamageAnywhereInAChain(t *testing.T) {
	due, start := 0, time.Now()
	for at := start; at.Sub(start) < 3*scrubEvery; at = at.Add(time.Hour) {
		if scrubIsDue("shop.a", at, at.Add(time.Hour)) {
			due++
		}
	}
	require.Equal(t, 3, due)

	dir, ctx := t.TempDir(), t.Context()
	store, err := bucket.Open(dir, "key")
	require.NoError(t, err)
	a := &Archiver{Options: Options{Stacks: &stack.Manager{}}, lineage: Lineage{store, "own"}}
	first := link{place: place{Point: 1, First: 1}}
	second := link{place: place{Point: 2, From: 1, First: 1}, Previous: first.place}
	for _, l := range []link{first, second} {
		require.NoError(t, a.lineage.save(ctx, a.lineage.pathOf("shop.a", l.place)+dataSuffix, "blocks"))
		require.NoError(t, a.saveLink(ctx, "shop.a", l))
	}
	require.NoError(t, a.scrub(ctx, "shop.a", second))
	require.NoError(t, os.Truncate(filepath.Join(dir, a.lineage.pathOf("shop.a", first.place)+dataSuffix), 170))
	require.ErrorIs(t, a.scrub(ctx, "shop.a", second), bucket.ErrDamaged)
}

func TestUnfinishedUploadsOfAnyAppGoOnceADayOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		store, err := bucket.Open(dir, "key")
		require.NoError(t, err)
		a := &Archiver{Options: Options{Level: func() format.Level { return format.Current }}, lineage: Lineage{store, "own"}}
		storePoints(t, a, "shop.a")
		pending := filepath.Join(dir, a.lineage.folderOf("shop.a"), ".2-1-1.data7")
		require.NoError(t, os.WriteFile(pending, []byte("half"), 0o600))
		require.NoError(t, os.Chtimes(pending, time.Now(), time.Now()))
		roll(t, a, Roster{}, directory.Retirements{})
		require.FileExists(t, pending, "another node may be writing it")
		time.Sleep(oldChainsStay)
		roll(t, a, Roster{}, directory.Retirements{})
		require.NoFileExists(t, pending)
		_, err = a.lineage.linkTo(t.Context(), "shop.a", 1)
		require.NoError(t, err)
	})
}
