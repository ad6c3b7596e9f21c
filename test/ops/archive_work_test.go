package ops

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

func TestAnAppWithWorkersRunsAgainAfterARestoreThoughNobodyVisits(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--archive", harness.TempDir(t), "--archive-key-file", keyFile(t, "right")}})
	const web = "web: node web.js\n"
	for name, procfile := range map[string]string{"clock": web + "clock: echo tick; sleep 1000", "plain": web} {
		c.Deploy(name, harness.Folder(t, map[string]string{"Procfile": procfile, "web.js": `require('http').createServer((q, r) => r.end()).listen(process.env.PORT)`}))
		c.Tidewell("mark", name, "deployed")
		awaitArchived(c, name)
		c.Tidewell("destroy", name, "--yes")
	}
	c.Tidewell("restore-cluster", "--app", "plain")
	c.Tidewell("restore-cluster", "--app", "clock", "--as", "copy")
	c.Tidewell("restore-cluster", "--app", "clock")

	c.Eventually("the worker runs", func() bool { return strings.Contains(c.Tidewell("logs", "clock"), "tick") })
	for _, name := range []string{"plain", "copy"} {
		status := c.Status(name)
		require.Equal(t, app.Stopped, status.State, name)
		require.Zero(t, status.NextWake, name)
	}
}
