package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
)

func TestAClockThatWasAheadBarsNoDeploy(t *testing.T) {
	now := time.Now()
	check := func(ordered time.Duration) error {
		return checkNotOvertaken(client.Change{Began: now.Add(-time.Minute)}, app.Release{OrderedUnixMS: now.Add(ordered).UnixMilli()}, now)
	}
	require.Error(t, check(-time.Second))
	require.NoError(t, check(time.Hour))
}
