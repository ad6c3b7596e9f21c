package ops

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

const recordsCalls = `
const pool = new (require("pg").Pool)({ connectionString: process.env.DATABASE_URL });
require("http").createServer(async (req, res) => {
  await pool.query("insert into calls values ($1, $2)", [req.url, req.headers["tidewell-schedule"]]);
  res.end();
}).listen(process.env.PORT);`

func TestSchedulesWakeAnAppOncePerDueTime(t *testing.T) {
	t.Parallel()
	for name, killHome := range map[string]bool{"home up": false, "home dead": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{})
			folder := harness.NodeApp(t, map[string]string{"server.js": recordsCalls})
			c.Deploy("jobs", folder)
			c.SQL("jobs", "create table calls (path text, due text)")
			c.Deploy("jobs", folder, "--cron", "* * * * * /tick")
			c.Eventually("a sleep", func() bool { return c.Command("sleep", "jobs").Run() == nil })
			due := time.Now().UTC().Truncate(time.Minute).Add(time.Minute).Format(time.RFC3339)
			if killHome {
				c.Owner("jobs").Kill()
			}
			calls := func() string {
				return c.SQL("jobs", "select string_agg(path, ' ') from calls where path = '/tick' and due = '"+due+"'")
			}
			c.Eventually("the scheduled wake", func() bool { return c.Status("jobs").WokenBy == "schedule" })
			c.Eventually("the call", func() bool { return strings.Contains(calls(), "/tick") })
			time.Sleep(6 * time.Second) // past the moment at which the other replicas try
			require.Equal(t, "/tick", calls())
		})
	}
}
