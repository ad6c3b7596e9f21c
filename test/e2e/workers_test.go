package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

// scribe writes its query's values to files in /tmp/tidewell, and answers with what the worker has counted.
const scribe = `const fs = require('fs');
require('http').createServer((q, r) => {
  fs.mkdirSync('/tmp/tidewell', {recursive: true});
  for (const [name, text] of new URL(q.url, 'http://x').searchParams) fs.writeFileSync('/tmp/tidewell/' + name, text + '\r\n');
  r.statusCode = q.url == '/broken' ? 500 : 200;
  r.end(fs.existsSync('/tmp/count') ? fs.readFileSync('/tmp/count') : '');
}).listen(process.env.PORT);`

const counter = `const fs = require('fs'), boot = Math.random(); let count = 0;
console.log('counting for', process.env.VERSION, 'on port', process.env.PORT);
setInterval(() => { fs.writeFileSync('/tmp/next', boot + ' ' + ++count); fs.renameSync('/tmp/next', '/tmp/count') }, 200);
process.on('SIGTERM', () => setTimeout(() => { console.log('left', process.env.VERSION); process.exit() }, 300));`

func scribeFolder(t *testing.T, procfile string) string {
	return harness.Folder(t, map[string]string{"Procfile": procfile, "web.js": scribe, "counter.js": counter})
}

func awaitLog(c *harness.Cluster, name, text string) {
	c.Eventually("the log has "+text, func() bool { return strings.Contains(c.Tidewell("logs", name), text) })
}

func awaitState(c *harness.Cluster, name string, state app.State) {
	c.Eventually("the app is "+string(state), func() bool { return c.Status(name).State == state })
}

func TestBackgroundWork(t *testing.T) {
	runTogether(t, map[string]scenario{"workers": workersAreSupervised, "hold": appHoldsSleepOff})
}

func workersAreSupervised(t *testing.T, c *harness.Cluster, name string) {
	const lines = "\nworker: node counter.js\nflaky: printf \"it's %s\" broken; exit 3\nseed: echo seeded\nconsole: echo prompt\n"
	c.Deploy(name, scribeFolder(t, "web: node web.js"+lines), "-e", "VERSION=one")
	awaitLog(c, name, "[worker] counting for one on port undefined")
	awaitLog(c, name, "[flaky] it's broken(exited with status 3; it starts again in 2 s)")
	count := func() (boot string, n int) {
		_, _ = fmt.Sscan(c.Get(c.Live(), name, "/").Body, &boot, &n)
		return boot, n
	}
	c.Eventually("the worker counts", func() bool { _, n := count(); return n > 0 })
	boot, _ := count()
	require.Regexp(t, `process worker +running; restarts: 0\n.*process flaky .*restarts: [1-9].*\n.*process seed +finished`, c.Tidewell("status", name))

	c.Sleep(name)
	require.Equal(t, "image", c.Get(c.Live(), name, "/").Wake(), c.Tidewell("status", name))
	_, woken := count()
	c.Eventually("the same worker counts on", func() bool { again, n := count(); return again == boot && n > woken })

	c.Refused("deploy", name, scribeFolder(t, "web: sleep 1; exit 1"+lines), "-e", "VERSION=failed")
	log := c.Tidewell("logs", name)
	require.NotContains(t, log, "counting for failed")
	require.NotContains(t, log, "prompt")
	require.Equal(t, 1, strings.Count(log, "[seed] seeded"))

	c.Deploy(name, scribeFolder(t, "web: node web.js"+lines), "-e", "VERSION=two", "--idle", "2s", "--sleep-anyway")
	awaitLog(c, name, "[worker] left one")
	awaitLog(c, name, "[worker] counting for two")
	awaitState(c, name, app.Asleep)
	require.Equal(t, 1, strings.Count(c.Tidewell("logs", name), "counting for one"))
}

func appHoldsSleepOff(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, scribeFolder(t, "web: node web.js"), "--idle", "2s")
	c.Get(c.Live(), name, fmt.Sprintf("/?awake-until-import=%d&awake-until-typo=soon", time.Now().Add(time.Hour).Unix()))
	c.Eventually("the hold is seen", func() bool { return strings.Contains(c.Status(name).AwakeBecause, "holds sleep off") })
	awaitLog(c, name, `awake-until-typo" is ignored`)
	c.Get(c.Live(), name, "/?awake-until-import=0")
	awaitState(c, name, app.Asleep)
}

func TestAppIsWokenWhenItAskedEvenIfItsHomeHasDied(t *testing.T) {
	t.Parallel()
	const name = "alarm"
	c := harness.Start(t, harness.Options{})
	c.Deploy(name, scribeFolder(t, "web: node web.js"))
	later := time.Now().Add(time.Hour).Unix()
	c.Get(c.Live(), name, fmt.Sprintf("/?wake-at-later=%d", later))
	c.Sleep(name)
	c.SQL(name, "select 1") // an epoch in which the app does not run keeps its wish
	c.Sleep(name)
	require.Equal(t, later, c.Status(name).NextWake.Unix())

	for _, homeDies := range []bool{false, true} {
		var due time.Time
		c.Eventually("the app falls asleep before its time", func() bool {
			due = time.Now().Add(5 * time.Second).Truncate(time.Second)
			c.Get(c.Live(), name, "/?wake-at="+due.UTC().Format(time.RFC3339))
			return c.API(c.Live()).Sleep(c.Context(), name) == nil && c.Status(name).NextWake.Equal(due)
		})
		if homeDies {
			c.Owner(name).Kill()
		}
		c.Eventually("the app is awake", func() bool {
			status, err := c.API(c.Live()).Status(c.Context(), name)
			return err == nil && status.Parts[app.Web] == app.Awake
		})
		require.False(t, time.Now().Before(due))
		require.Equal(t, "schedule", c.Status(name).WokenBy)
	}
}
