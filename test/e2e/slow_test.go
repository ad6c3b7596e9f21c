//go:build long

package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

func TestScheduleWakesOncePerDueTimeAlsoAfterItsNodeDies(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("cron", harness.NodeApp(t, map[string]string{"server.js": `
		const db = new (require("pg").Pool)({ connectionString: process.env.DATABASE_URL });
		db.on("error", console.error);
		const record = (request) => db.query("INSERT INTO calls VALUES ($1, $2)", [request.url, request.headers["tidewell-schedule"]]);
		db.query("CREATE TABLE IF NOT EXISTS calls (path text, due timestamptz)").then(() =>
			require("http").createServer((request, response) => record(request).then(() => response.end())).listen(process.env.PORT));`,
	}), "--cron", "* * * * * /tick?a=1,2", "--idle", "1s")
	awaitCall := func() {
		c.Eventually("the app sleeps", func() bool { return c.Status("cron").State == app.Asleep })
		c.Eventually("the schedule wakes it", func() bool { return strings.Contains(c.Status("cron").WokenBy, "schedule") })
		c.Eventually("the app sleeps again", func() bool { return c.Status("cron").State == app.Asleep })
	}
	awaitCall()
	c.Owner("cron").Kill()
	awaitCall()
	require.Equal(t, "t|t|/tick?a=1,2", c.SQL("cron", "SELECT count(*) >= 2, count(*) = count(DISTINCT due), string_agg(DISTINCT path, ' ') FROM calls"))
}

func TestAppThatNeverListensIsExplained(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	output := c.Refused("deploy", "deaf", harness.Folder(t, map[string]string{"Procfile": "web: echo waiting for nothing; sleep 1000"}))
	require.Contains(t, output, "waiting for nothing")
	require.Contains(t, output, "PORT")
}
