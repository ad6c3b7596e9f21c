package compat

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// visitQuery is what each runtime's app runs for a request.
const visitQuery = "UPDATE visits SET count = count + 1 RETURNING count, pg_backend_pid() AS session"

const migration = `release: psql "$DATABASE_URL" -c "CREATE TABLE visits AS SELECT 0 AS count"`

// visit is what each of them answers.
type visit struct {
	Boot    string // drawn once, when the app starts
	Worker  int    // the process that answered
	Session int    // the backend of that worker's kept connection
	Count   int
	Now     int64 // in milliseconds
	Token   string
}

var (
	node     = runtime("node", 2, nodeFolder)
	gunicorn = runtime("gunicorn", 2, source)
	asyncio  = runtime("asyncio", 1, source)
	sqlite   = runtime("sqlite", 1, source)
	golang   = runtime("go", 1, func(t *testing.T, name string) string {
		dir := source(t, name)
		run(t, ".", "env", "CGO_ENABLED=0", "go", "build", "-o", filepath.Join(dir, "server"), "./testdata/go")
		return dir
	})
)

func nodeFolder(t *testing.T, name string) string {
	files := map[string]string{}
	for _, file := range []string{"server.js", "Procfile"} {
		text, err := os.ReadFile(filepath.Join("testdata", name, file))
		require.NoError(t, err)
		files[file] = string(text)
	}
	return harness.NodeApp(t, files)
}

// runtime describes a small app with so many workers. Over all its visits it must
// boot once, lose no worker, connection or row, tell the time, and repeat no token.
func runtime(name string, workers int, folder func(t *testing.T, name string) string) program {
	return program{name, func(t *testing.T, c *harness.Cluster, name string) use {
		dir := folder(t, name)
		procfile, err := os.ReadFile(filepath.Join(dir, "Procfile"))
		require.NoError(t, err)
		harness.WriteFiles(t, dir, map[string]string{"Procfile": string(procfile) + migration})
		c.Deploy(name, dir, "-e", "VISIT="+visitQuery)
		var last visit
		last.Count, err = strconv.Atoi(c.SQL(name, "SELECT count FROM visits")) // the deploy has visited too
		require.NoError(t, err)
		sessions, tokens := map[int]int{}, map[string]bool{}
		return func(send sender) {
			var v visit
			before := time.Now().UnixMilli()
			send(http.MethodGet, "/", "").JSON(t, &v)
			require.Equal(t, last.Count+1, v.Count, "rows")
			require.True(t, before <= v.Now && v.Now <= time.Now().UnixMilli(), "the clock is %d ms off", v.Now-before)
			require.False(t, tokens[v.Token], "a random token came twice")
			if last.Boot != "" {
				require.Equal(t, last.Boot, v.Boot, "the app booted again")
			}
			if session, known := sessions[v.Worker]; known {
				require.Equal(t, session, v.Session, "worker %d lost its connection", v.Worker)
			}
			last, sessions[v.Worker], tokens[v.Token] = v, v.Session, true
			require.LessOrEqual(t, len(sessions), workers, "a worker was replaced")
		}
	}}
}

func TestLightRuntimes(t *testing.T) {
	t.Parallel()
	bothWays(t, 3, func(t *testing.T, c *harness.Cluster) {
		for _, p := range []program{node, gunicorn, asyncio, sqlite, golang} {
			t.Run(p.name, func(t *testing.T) {
				t.Parallel()
				cycle(t, c.With(t), p, 3, 0)
			})
		}
	})
}
