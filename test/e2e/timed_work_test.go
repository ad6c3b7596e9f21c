package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

// schedulerFolder has an app that depends on node-cron. A request for /exit crashes it.
func schedulerFolder(t *testing.T, dependency string) string {
	return harness.Folder(t, map[string]string{
		"Procfile": "web: node web.js", "tidewell.toml": "runtime = 'none'\nidle = '1s'", "package.json": `{"dependencies": {"` + dependency + `": "*"}}`,
		"web.js": `require('http').createServer((q, r) => r.end('', () => q.url == '/exit' && process.exit(1))).listen(process.env.PORT)`,
	})
}

// awaitRunAfter sends the app no request.
func awaitRunAfter(c *harness.Cluster, name string, then time.Time) {
	c.Eventually("the app runs again, and says why", func() bool {
		status, err := c.API(c.Live()).Status(c.Context(), name)
		return err == nil && status.Parts[app.Web] == app.Awake && status.Details[app.Web].Ready.After(then) && status.AwakeBecause != ""
	})
}

func TestAnAppWithASchedulerStaysAwakeUntilItIsLetSleep(t *testing.T) {
	t.Parallel()
	const name, reason = "timed", "node-cron.*--sleep-anyway"
	c := harness.Start(t, harness.Options{})
	said, err := c.Command("deploy", name, schedulerFolder(t, "node-cron")).CombinedOutput()
	require.NoError(t, err, "%s", said)
	require.Regexp(t, "stays awake.*"+reason, string(said))
	staysAwake := func() {
		for range 20 {
			require.Regexp(t, reason, c.Status(name).AwakeBecause)
			time.Sleep(200 * time.Millisecond)
		}
	}
	staysAwake()

	c.Tidewell("fork", name, "copy")
	c.Get(c.Live(), "copy", "/")
	awaitState(c, "copy", app.Asleep)
	require.Zero(t, c.Status("copy").NextWake)

	c.Deploy(name, schedulerFolder(t, "express"))
	awaitState(c, name, app.Asleep)
	c.Tidewell("rollback", name)
	staysAwake()
	c.Deploy(name, schedulerFolder(t, "node-cron"), "--sleep-anyway")
	awaitState(c, name, app.Asleep)
	require.Zero(t, c.Status(name).NextWake)

	said, err = c.Command("deploy", name, schedulerFolder(t, "node-cron")).CombinedOutput()
	require.NoError(t, err, "%s", said)
	require.Regexp(t, "sleep_anyway is on.*node-cron.*skipped.*--sleep-anyway=false", string(said), "the setting outlives the deploy that gave it")
}

func TestAnAppWithASchedulerComesBackUnasked(t *testing.T) {
	for event, happen := range map[string]func(*harness.Cluster){
		"a crash":      func(c *harness.Cluster) { c.Get(c.Live(), "timed", "/exit") },
		"a sleep":      func(c *harness.Cluster) { c.Sleep("timed") },
		"a drain":      func(c *harness.Cluster) { c.Tidewell("drain", c.Status("timed").Owner) },
		"a lost home":  func(c *harness.Cluster) { c.Owner("timed").Kill() },
		"a node's end": func(c *harness.Cluster) { home := c.Owner("timed"); home.Kill(); c.Restart(home) },
	} {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Nodes: 4}) // for the drain
			c.Deploy("timed", schedulerFolder(t, "node-cron"))
			before := time.Now()
			happen(c)
			awaitRunAfter(c, "timed", before)
			require.Contains(t, c.Status("timed").AwakeBecause, "node-cron")
		})
	}
}
