package faults

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

// lateApp connects to nothing until it is asked to count.
const lateApp = `
const db = new (require("pg").Pool)({ connectionString: process.env.DATABASE_URL });
require("http").createServer(async (request, response) => {
  if (request.url !== "/count") return response.end("hello");
  const results = await db.query("CREATE TABLE IF NOT EXISTS t (); INSERT INTO t DEFAULT VALUES; SELECT count(*) FROM t");
  response.end(results[2].rows[0].count);
}).listen(process.env.PORT);`

func TestFirstConnections(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	folder := harness.NodeApp(t, map[string]string{"server.js": lateApp})
	deploy := func(name string) {
		c.Deploy(name, folder)
		c.Sleep(name)
		require.Equal(t, "image", c.GetPatiently(c.Live(), name, "/").Wake())
		status := c.Status(name)
		require.Equal(t, map[app.Part]app.State{app.Web: app.Awake, app.DB: app.Stopped, app.Cache: app.Stopped}, status.Parts)
		require.Zero(t, status.DiskUsedBytes[app.DB])
	}

	deploy("empty")
	backup := filepath.Join(harness.TempDir(t), "backup")
	c.Tidewell("backup", "empty", backup)
	deploy("restored")
	c.Tidewell("restore", "restored", backup, "--yes")
	require.Equal(t, "1", c.GetPatiently(c.Live(), "restored", "/count").Body)

	deploy("killed")
	home := c.Owner("killed")
	first := make(chan harness.Reply, 1)
	go func() {
		reply, _ := harness.Send(t.Context(), home, http.MethodGet, "killed", "/count", "")
		first <- reply
	}()
	c.Eventually("a part of the database is made", func() bool { return c.Status("killed").DiskUsedBytes[app.DB] > 0 })
	home.Kill()
	counts := []string{"2"}
	if (<-first).Body != "1" {
		counts = append(counts, "1")
	}
	require.Contains(t, counts, c.GetPatiently(c.Live(), "killed", "/count").Body)
	c.Tidewell("run", "killed", "--", "sh", "-c", `pg_amcheck "$DATABASE_URL"`)
}
