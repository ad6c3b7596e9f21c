package ops

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

func TestAPreparedRebootKeepsUnloggedRowsOnAnyKernel(t *testing.T) {
	t.Parallel()
	c := startUpdatableWith(t, harness.Options{Nodes: 1})
	n := c.Nodes[0]
	c.Deploy("hello", harness.NodeApp(t, nil))
	c.SQL("hello", "CREATE UNLOGGED TABLE sessions AS SELECT generate_series(1, 100)")
	c.Tidewell("prepare-reboot", n.Name)
	harness.WriteFiles(t, systemOf(n), map[string]string{"kernel": "98.1.0\n"})
	c.Restart(n)
	require.Equal(t, "100", c.SQL("hello", "SELECT count(*) FROM sessions"))
}

// Stopping Redis alone would cut the app's connection to it, if a request called the sleep off.
func TestAnIdleSleepOnAPreparedNodeIsACleanStop(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	c.Tidewell("prepare-reboot", c.Nodes[0].Name)
	c.Deploy("hello", harness.NodeApp(t, nil), "--idle", "2s")
	var before, after counters
	c.GetPatiently(c.Nodes[0], "hello", "/").JSON(t, &before)
	c.Eventually("it has stopped", func() bool { return c.Status("hello").Parts[app.Web] == app.Stopped })
	c.GetPatiently(c.Nodes[0], "hello", "/").JSON(t, &after)
	require.Equal(t, counters{1, before.Cache + 1, before.Database + 1}, after)
}
