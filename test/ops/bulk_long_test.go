//go:build long

package ops

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/fleet"
	"tidewell/test/harness"
)

// See journal/bugs/fixed/bulk-deploys.md.
func TestNoneOfThousandsOfDeploysAtOnceIsRepeated(t *testing.T) {
	const count = 3000
	c := harness.Start(t, harness.Options{Nodes: 6})
	apps := fleet.Apps{Prefix: "app-", Folder: harness.Folder(t, map[string]string{"empty": ""}), Command: "true", Parallel: count}
	made, repeats, err := fleet.Register(t.Context(), c.Cluster, apps, 0, count, t.Output())
	require.NoError(t, err)
	require.Zero(t, repeats)
	require.EqualValues(t, count, made)
	c.Eventually("every app that was made is listed", func() bool {
		health, err := fleet.Inspect(c.Context(), c.API(c.Live()), apps.Prefix)
		return err == nil && health.Apps >= int(made)
	})
}
