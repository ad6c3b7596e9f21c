package e2e

import (
	"strings"
	"testing"

	"tidewell/test/harness"
)

func TestACommandBootsTheWorkersOfAnAppWithoutAnImage(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	const cannotBeSaved = `import http.server, os, sqlite3
pages = sqlite3.connect("/tmp/pages.db")
pages.executescript("pragma journal_mode=wal; create table page (url)")
http.server.HTTPServer(("", int(os.environ["PORT"])), http.server.SimpleHTTPRequestHandler).serve_forever()`
	c.Deploy("mail", harness.Folder(t, map[string]string{
		"requirements.txt": "rq\n", "server.py": cannotBeSaved, "Procfile": "web: exec python3 server.py\nworker: echo begun; exec sleep infinity",
	}), "--runtime", "none")
	awaitStarts := func(count int) {
		c.Eventually("the worker has begun", func() bool { return strings.Count(c.Tidewell("logs", "mail"), "[worker] begun") == count })
	}
	awaitStarts(1)
	c.Sleep("mail")
	c.Tidewell("run", "mail", "--", "true")
	awaitStarts(2)
}
