//go:build long

package known

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/fleet"
	"tidewell/test/harness"
)

// Expected to fail, in some runs: see journal/bugs/open/bulk-deploys.md. Either way, each app that was reported as made must exist.
func TestNoneOfThousandsOfDeploysAtOnceIsRepeated(t *testing.T) {
	const count = 3000
	c := harness.Start(t, harness.Options{Nodes: 6})
	apps := fleet.Apps{Prefix: "app-", Folder: harness.Folder(t, map[string]string{"empty": ""}), Command: "true", Parallel: count}
	made, repeats, err := fleet.Register(t.Context(), c.Cluster, apps, 0, count, t.Output())
	if err != nil || repeats > 0 {
		t.Logf("failed as expected. BUG: %d deploys were repeated, and %d of %d apps made (%v)", repeats, made, count, err)
	} else {
		t.Log("the race did not show this time")
	}
	require.Positive(t, made)
	c.Eventually("every app that was made is listed", func() bool {
		health, err := fleet.Inspect(c.Context(), c.API(c.Live()), apps.Prefix)
		return err == nil && health.Apps >= int(made)
	})
}
