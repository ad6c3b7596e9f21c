package ops

import (
	"fmt"
	"testing"
	"time"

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

func TestAPreparedRebootKeepsASuspendedAppsKeysAndDoesNotRunIt(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{nil, {"--stop"}} {
		t.Run(fmt.Sprint(flags), func(t *testing.T) {
			t.Parallel()
			c := startUpdatableWith(t, harness.Options{Nodes: 1})
			n := c.Nodes[0]
			c.Deploy("hello", harness.Folder(t, map[string]string{"Procfile": "web: exec node server.js", "server.js": `
				const note = () => require("fs").appendFileSync("/data/ran", Date.now() + "\n");
				setInterval(note, 1);
				process.on("SIGTERM", () => { note(); process.exit(); });
				require("net").connect(new URL(process.env.REDIS_URL).port, "127.0.0.1").on("error", () => {});
				require("http").createServer((_, r) => r.end()).listen(process.env.PORT);`}))
			c.Tidewell("redis", "hello", "set", "cart", "full")
			c.Tidewell("suspend", "hello")
			suspended := time.Now()
			c.Tidewell(append([]string{"prepare-reboot", n.Name}, flags...)...)
			require.Empty(t, harness.Processes(c.Status("hello").ID))
			harness.WriteFiles(t, systemOf(n), map[string]string{"kernel": "98.1.0\n"})
			c.Restart(n)
			requireSuspended(t, c, "hello")
			resumed := time.Now()
			c.Tidewell("resume", "hello")
			require.Equal(t, "full", c.Tidewell("redis", "hello", "get", "cart"))
			between := fmt.Sprintf("$1 > %d && $1 < %d", suspended.UnixMilli(), resumed.UnixMilli())
			require.Empty(t, c.Tidewell("run", "hello", "awk", between, "/data/ran"))
		})
	}
}
