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

func TestAnIdleSleepOnAPreparedNodeKeepsBothImagesAndKeys(t *testing.T) {
	t.Parallel()
	c := startUpdatableWith(t, harness.Options{Nodes: 1})
	n := c.Nodes[0]
	c.Tidewell("prepare-reboot", n.Name)
	c.Deploy("hello", harness.NodeApp(t, nil), "--idle", "2s")
	visitAndIdle := func(want counters) {
		var got counters
		c.GetPatiently(n, "hello", "/").JSON(t, &got)
		require.Equal(t, want, got)
		c.Eventually("it sleeps", func() bool { return c.Status("hello").Parts[app.Web] == app.Asleep })
	}
	visitAndIdle(counters{1, 1, 1})
	visitAndIdle(counters{2, 2, 2})
	c.Sleep("hello") // which waits for the seal
	n.Kill()
	harness.WriteFiles(t, systemOf(n), map[string]string{"kernel": "98.1.0\n"})
	c.Restart(n)
	visitAndIdle(counters{1, 3, 3})
}
