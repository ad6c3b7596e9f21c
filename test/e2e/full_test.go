package e2e

import (
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestFullDatabaseCanBeReadBackedUpAndEmptied(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	dir := siteFolder(t, nil)
	c.Deploy("site", dir, "--disk", "128M")
	c.SQL("site", "CREATE TABLE t (id serial PRIMARY KEY, body text); ALTER TABLE t ALTER body SET STORAGE EXTERNAL")
	const rowsEach = 1000
	insert := "INSERT INTO t (body) SELECT repeat('x', 3200) FROM generate_series(1, " + strconv.Itoa(rowsEach) + ")"
	acknowledged := 0
	fill := func() {
		for c.Command("psql", "site", "-c", "CHECKPOINT", "-c", insert).Run() == nil {
			acknowledged += rowsEach
			require.Less(t, acknowledged, 100*rowsEach, "the limit does not hold")
		}
	}
	requireAllRows := func() {
		require.Equal(t, strconv.Itoa(acknowledged), c.SQL("site", "SELECT count(*) FROM t WHERE length(body) = 3200"))
	}
	fill()
	require.Contains(t, c.Refused("psql", "site", "-c", insert), "No space left on device")
	c.Sleep("site")
	require.Contains(t, c.Tidewell("status", "site"), "the database is full")
	require.Contains(t, c.Tidewell("ls"), "the database is full")
	requireAllRows()
	spill := "WITH x AS MATERIALIZED (SELECT repeat(md5(g::text), 30) p FROM generate_series(1, 200000) g) SELECT count(a.p), (SELECT count(p) FROM x) FROM x a"
	require.Contains(t, c.Refused("psql", "site", "-c", spill), "No space left on device")

	c.Restart(c.Nodes[0])
	requireAllRows()
	c.Tidewell("backup", "site", filepath.Join(harness.TempDir(t), "backup"))
	c.SQL("site", "DELETE FROM t WHERE id % 2 = 0")
	c.SQL("site", "VACUUM t")
	c.SQL("site", "TRUNCATE t")
	c.SQL("site", "CHECKPOINT")
	require.NotContains(t, c.Tidewell("status", "site"), "full")

	acknowledged = 0
	fill()
	c.Deploy("site", dir, "--disk", "1G")
	require.NotContains(t, c.Tidewell("ls"), "full")
	requireAllRows()
	c.SQL("site", insert)
}

func TestANamelessFileIsMadeAgainOnAVolumeThatIsPastItsLimit(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	c.Deploy("site", harness.Folder(t, map[string]string{"Procfile": "web: /usr/bin/python3 site.py", "site.py": `
import http.server, mmap, os, subprocess, tempfile
boot, kept = os.urandom(8).hex().encode(), tempfile.TemporaryFile(dir='/data', buffering=0)
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == '/fill':
            kept.write(b'a' * (1 << 20))
            with open('/data/sparse', 'w+b') as sparse:
                sparse.truncate(2 << 20)
                with mmap.mmap(sparse.fileno(), 0) as view:
                    subprocess.run('cat /dev/zero >>/data/filler', shell=True)
                    view[:] = b'b' * (2 << 20)
                    view.flush()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(boot + b' %d' % os.pread(kept.fileno(), 2 << 20, 0).count(b'a'))
http.server.HTTPServer(('127.0.0.1', int(os.environ['PORT'])), Handler).serve_forever()
`}), "--disk", "128M")
	before := c.GetPatiently(c.Live(), "site", "/fill")
	c.Sleep("site")
	require.Equal(t, before.Body, c.GetPatiently(c.Live(), "site", "/").Body)
	require.Contains(t, c.Refused("run", "site", "--", "sh", "-c", "head -c 1M /dev/zero >>/data/filler"), "No space left on device", "the limit is back")
}
