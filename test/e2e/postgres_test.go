package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// pooledTLS answers with its one session's pid, and whether that is encrypted.
const pooledTLS = `import http.server, os, psycopg2
db = psycopg2.connect(os.environ["DATABASE_URL"], sslmode="require")
db.autocommit = True
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        cursor = db.cursor()
        cursor.execute("SELECT concat_ws(' ', ssl, pid, backend_start) FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE pid = pg_backend_pid()")
        self.send_response(200)
        self.end_headers()
        self.wfile.write(cursor.fetchone()[0].encode())
http.server.HTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
`

func TestAWholePostgres(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{NodeFlags: []string{"--extensions=pg_stat_statements,earthdistance,not_installed"}})
	for name, run := range map[string]scenario{"tls": aSessionWithTLSSurvivesASleep, "listed": listedExtensionsComeBack, "index": anIndexGetsTheAppsPath} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, cluster.With(t), name)
		})
	}
}

func aSessionWithTLSSurvivesASleep(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, harness.Folder(t, map[string]string{"Procfile": "web: /usr/bin/python3 app.py", "app.py": pooledTLS}))
	session := c.Get(c.Live(), name, "/").Body
	require.Regexp(t, `^t \d+`, session)
	c.Sleep(name)
	require.Equal(t, session, c.Get(c.Live(), name, "/").Body)
	c.Tidewell("move", name, c.Others(c.Owner(name))[0].Name)
	require.Equal(t, session, c.GetPatiently(c.Live(), name, "/").Body)
	require.Contains(t, inData(c, name, `psql "${DATABASE_URL/disable/require}" -c '\conninfo'`), "SSL")
}

func listedExtensionsComeBack(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	c.Sleep(name)
	c.SQL(name, "CREATE EXTENSION pg_stat_statements; CREATE EXTENSION earthdistance CASCADE; CREATE TABLE places AS SELECT ll_to_earth(0, 90) AS at")
	require.Contains(t, c.Refused("psql", name, "-c", "CREATE EXTENSION file_fdw"), "permission denied")
	output, exit := through(c, 0, "", "restore", name, backUp(t, c, name), "--yes")
	require.Zero(t, exit, output)
	require.NotContains(t, output, "tidewell_grant")
	c.SQL(name, "SELECT pg_stat_statements_reset()")
	require.Equal(t, "90", c.SQL(name, "SELECT round(longitude(at)) FROM places"))
	require.Equal(t, "1", c.SQL(name, "SELECT calls FROM pg_stat_statements WHERE query LIKE '%longitude(at)%'"))
}

// The outer function fixes the search path, as PostgreSQL 17 does for every index.
func anIndexGetsTheAppsPath(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil))
	const dump = `CREATE EXTENSION unaccent;
CREATE FUNCTION public.plain(t text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN unaccent(t); END';
CREATE FUNCTION public.fixed(t text) RETURNS text IMMUTABLE LANGUAGE sql SET search_path = pg_catalog AS 'SELECT public.plain(t)';
CREATE TABLE public.people AS SELECT 'Zoë' AS name;
CREATE INDEX by_name ON public.people USING btree (public.fixed(name));
`
	output, exit := through(c, 0, dump+dumpEnd, "restore", name, "-", "--yes")
	require.Zero(t, exit, output)
	require.Equal(t, "by_name|", c.SQL(name, "SELECT 'by_name'::regclass, proconfig FROM pg_proc WHERE proname = 'plain'"))
}
