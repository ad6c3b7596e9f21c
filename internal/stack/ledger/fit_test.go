package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestOnlyTheAppsOwnRoomDropsAMarkAndNoneDropsAWayBack(t *testing.T) {
	causes := []app.Cause{app.AfterWrites, app.AtSleep, app.BeforeDeploy, app.Marked, app.BeforeRestore, app.BeforeRewind, app.AfterRewind}
	for seed := range uint64(2000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var points []Point
		for id := range dice.Uint64N(12) {
			points = append(points, Point{ID: id + 1, Cause: causes[dice.IntN(len(causes))]})
		}
		points = byWorth(points, 1)
		var sums []int64
		var total int64
		ofRank := map[app.Rank]int64{}
		for _, p := range points {
			size := dice.Int64N(100)
			total, ofRank[p.Cause.Rank()] = total+size, ofRank[p.Cause.Rank()]+size
			sums = append(sums, total)
		}
		room := Room{Bytes: 1 + dice.Int64N(400)}
		room.AutomaticBytes = room.Bytes * dice.Int64N(3) / 2
		count, bytes := room.holds(points, sums)
		require.LessOrEqual(t, bytes-ofRank[app.OfRewind], room.Bytes, "seed %d", seed)
		require.LessOrEqual(t, bytes-ofRank[app.OfRewind]-ofRank[app.Asked], room.AutomaticBytes, "seed %d", seed)
		for _, p := range points[count:] {
			require.True(t, p.Cause.Rank() == app.Automatic || p.Cause.Rank() == app.Asked && ofRank[app.Asked] > room.Bytes, "seed %d drops %v", seed, p)
		}
	}
}

func TestReleasesThatOnlyPointsKeepCountAgainstTheRoom(t *testing.T) {
	d := newDiary()
	for i := range KeptReleases + 5 {
		release := d.next()
		release.Bundle = fmt.Sprint("files ", i)
		d.add(Record{Kind: KindRelease, Release: release})
		d.point(time.Second, app.Marked, release.Bundle)
	}
	excess, bytes, err := new(Machine).Fit(d.State, Room{Bytes: 350, AutomaticBytes: 350, BundleBytes: func(digests []string) int64 {
		return 100 * int64(len(slices.Compact(slices.Sorted(slices.Values(digests)))))
	}})
	require.NoError(t, err)
	require.ElementsMatch(t, d.History.Points[:2], excess)
	require.EqualValues(t, 300, bytes)
}

func TestTheWaysBackFromRestoresHaveABoundedRoomOfTheirOwn(t *testing.T) {
	d := newDiary()
	for i := range KeptReleases + 5 {
		release := d.next()
		release.Bundle = fmt.Sprint("files ", i)
		d.add(Record{Kind: KindRelease, Release: release})
		d.point(time.Second, app.BeforeRestore, "") // only the first five hold anything
	}
	excess, _, err := new(Machine).Fit(d.State, Room{Bytes: 50, AutomaticBytes: 50, BundleBytes: func(digests []string) int64 {
		return 100 * int64(len(slices.Compact(slices.Sorted(slices.Values(digests)))))
	}})
	require.NoError(t, err)
	require.ElementsMatch(t, d.History.Points[:4], excess)
}
