package uptime

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAJumpCountsUntilAWholePeriodHasBeenLivedThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day, week, year = 24 * time.Hour, 7 * 24 * time.Hour, 365 * 24 * time.Hour
		var lead time.Duration
		path, wall := filepath.Join(t.TempDir(), "uptime"), func() time.Time { return time.Now().Add(lead) }
		l := Open(path, wall)
		time.Sleep(day)
		require.Zero(t, l.Unseen(week))
		lead = year
		require.Equal(t, year, l.Unseen(week))
		time.Sleep(3 * day)
		require.NoError(t, format.Save(path, l.look()))

		lead = 3 * year
		l = Open(path, wall)
		require.Equal(t, 3*year, l.Unseen(week), "the node has started with a wrong time")
		time.Sleep(5 * day)
		require.Equal(t, 2*year, l.Unseen(week))
		time.Sleep(3 * day)
		require.Zero(t, l.Unseen(week))
	})
}
