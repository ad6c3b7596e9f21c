package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestPointsOfNoiseTakeThePlaceOfNoOthers(t *testing.T) {
	timesKept := func(noise app.Cause) (times []int64, count int) {
		d := newDiary()
		for minute := range 6 * 24 * 60 {
			d.add(Record{Kind: KindWrite, Part: app.DB})
			if minute%600 == 0 || minute%600 == 7 {
				d.point(time.Minute, app.AtSleep, "")
			} else if noise != "" {
				d.point(time.Minute, noise, "")
			} else {
				d.now = d.now.Add(time.Minute)
			}
		}
		d.point(time.Minute, app.AtSleep, "")
		for _, p := range d.History.Points {
			if p.Cause == app.AtSleep {
				times = append(times, p.UnixMS-d.now.UnixMilli())
			}
		}
		return times, len(d.History.Points)
	}
	quiet, _ := timesKept("")
	noisy, count := timesKept(app.AfterNoise)
	require.Equal(t, quiet, noisy)
	require.Less(t, count, 100)
}

func TestPointsOfNoiseGoFirstButForTheNewest(t *testing.T) {
	points := []Point{{ID: 1, Cause: app.AtSleep}, {ID: 2, Cause: app.AfterNoise}, {ID: 3, Cause: app.AfterNoise}}
	require.Equal(t, []Point{points[2], points[0], points[1]}, byWorth(points, 0))

	points = slices.Concat(points, slices.Repeat([]Point{{Cause: app.Marked}}, mostPoints-4), []Point{{ID: 4, Cause: app.AfterNoise}})
	require.Equal(t, points[1:2], State{}.beyondBounds(points))
}
