package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestSundayIsAlsoTheSeventhDay(t *testing.T) {
	for days, want := range map[string]string{"7": "0", "6,7": "6,0", "5-7": "5,6,0", "FRI-Sun": "5,6,0", "1-7/3": "1,4,0", "2-7/2": "2,4,6", "*/7": "*/7", "sun-tue": "sun-tue"} {
		change := Change{Schedules: &[]app.Schedule{{Cron: "7 7 * 7 " + days, Path: "/"}}}
		require.NoError(t, change.Check())
		release, err := change.Apply(app.Release{Bundle: "files"})
		require.NoError(t, err)
		require.Equal(t, "7 7 * 7 "+want, release.Schedules[0].Cron)
	}
}

func TestDaysThatCronsReadInTwoWaysAreRefused(t *testing.T) {
	check := func(days string) error {
		change := Change{Schedules: &[]app.Schedule{{Cron: "0 3 " + days, Path: "/"}}}
		require.NoError(t, change.Check())
		_, err := change.Apply(app.Release{Bundle: "files"})
		return err
	}
	for _, days := range []string{"*/2 * 1", "1-7 * */7", "*/100,1-7 * mon", "*/2 * */2", "*/2 * 7"} {
		require.ErrorContains(t, check(days), "either", days)
		stored := app.Release{Bundle: "files", Schedules: []app.Schedule{{Cron: "0 3 " + days, Path: "/"}}}
		for _, change := range []Change{{}, {Schedules: &stored.Schedules}} {
			require.NoError(t, change.Check())
			_, err := change.Apply(stored)
			require.NoError(t, err, "an app that has one keeps it")
		}
	}
	for _, days := range []string{"*/2 * *", "* * */2", "*/2 * ?", "*/1 * 1", "*/2 * */1", "1-31/2 * 1", "1,15 */2 5"} {
		require.NoError(t, check(days), days)
	}
}
