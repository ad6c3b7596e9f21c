package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
)

func TestALimitedTokenStaysUnderTheCeiling(t *testing.T) {
	current := app.Release{Bundle: "files"}
	deploy := func(base app.Release, change client.Change, limited bool) error {
		next, err := change.Apply(base)
		require.NoError(t, err)
		if err = applyCeiling(&next, current, change, limited); err == nil {
			next.Version = current.Version + 1
			current = next
		}
		return err
	}
	memory := func(gib int64) client.Change { return client.Change{MemoryBytes: new(gib << 30)} }
	for _, change := range []client.Change{memory(3), {DiskBytes: new(int64(50 << 40))}, {Processes: new(2000)}} {
		require.ErrorContains(t, deploy(current, change, true), "ceiling")
	}
	require.NoError(t, deploy(current, client.Change{CPUs: new(64.0)}, true), "the default is no limit")

	require.NoError(t, deploy(current, memory(8), false))
	large := current
	for _, gib := range []int64{1, 8} {
		require.NoError(t, deploy(current, memory(gib), true))
	}
	require.ErrorContains(t, deploy(current, memory(9), true), "ceiling")

	require.NoError(t, deploy(current, client.Change{MemoryBytes: new(int64(1 << 30)), CPUs: new(0.5), Processes: new(50)}, false))
	for _, change := range []client.Change{memory(2), {CPUs: new(0.0)}, {CPUs: new(1.0)}, {Processes: new(0)}} {
		require.ErrorContains(t, deploy(current, change, true), "ceiling")
	}
	lowered := current.Limits
	require.NoError(t, deploy(large, client.Change{}, true))
	require.Equal(t, lowered, current.Limits, "a rollback does not undo it")

	current.Ceiling, current.Limits.MemoryBytes = app.Limits{}, 16<<30 // from before there were ceilings
	require.NoError(t, deploy(current, memory(16), true))
}
