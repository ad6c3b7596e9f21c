package e2e

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// The app keeps a package's file open and mapped, and tells all that it can learn of it.
const pooledServer = `import fcntl, http.server, mmap, os, struct
name = "node_modules/a/large"
held = open(name, "rb")
mapped = mmap.mmap(held.fileno(), 0, prot=mmap.PROT_READ)
def fails(do):
    try: do()
    except OSError: return True
class Look(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        stats = [os.stat(n) for n in (name, "node_modules/a", held.fileno())]
        seen = [(s.st_dev, s.st_ino, s.st_nlink, s.st_mtime_ns, s.st_ctime_ns) for s in stats]
        extents = fails(lambda: fcntl.ioctl(held, 0xC020660B, struct.pack("QQIIII", 0, 1 << 30, 0, 0, 0, 0)))
        self.send_response(200); self.end_headers()
        self.wfile.write(f"{seen} {mapped[-9:] == open(name, 'rb').read()[-9:]} {extents} {fails(lambda: open(name, 'r+'))} {os.stat(name).st_mtime:.0f} {os.stat('node_modules/b/copied').st_mtime:.0f}".encode())
http.server.HTTPServer(("", int(os.environ["PORT"])), Look).serve_forever()
`

func pooledFolder(t *testing.T, large, unix string) string {
	dir := harness.Folder(t, map[string]string{
		"Procfile": "web: /usr/bin/python3 server.py", "tidewell.toml": "runtime = 'none'\nscratch = ['node_modules/b']", "server.py": pooledServer,
		"node_modules/a/large": large, "node_modules/b/copied": "text", "node_modules/c/bulk": strings.Repeat("x", 16<<20),
	})
	shellIn(t, dir, "find . -exec touch -d @"+unix+" {} +")
	return dir
}

func awaitPooled(t *testing.T, c *harness.Cluster, n *dev.Node, names ...string) (files []string) {
	for _, name := range names {
		home := filepath.Join(n.Dir, "releases/v1", releases(t, c, name)[0].Bundle)
		c.Eventually(name+" is pooled", func() bool { _, err := os.Stat(filepath.Join(home, "pooled")); return err == nil })
		files = append(files, filepath.Join(home, "files/node_modules/a/large"))
	}
	first, _ := os.Stat(files[0])
	last, _ := os.Stat(files[len(files)-1])
	require.True(t, os.SameFile(first, last))
	return files
}

func TestAppsShareTheirPackagesAndSeeNothingOfIt(t *testing.T) {
	t.Parallel()
	c, large := harness.Start(t, harness.Options{}), strings.Repeat(rand.Text(), 10_000)
	c.Deploy("one", pooledFolder(t, large, "1000000000"))
	awaitPooled(t, c, c.Nodes[0], "one")
	c.Deploy("two", pooledFolder(t, large, "1500000000"))
	seen := c.Get(c.Nodes[0], "two", "/").Body
	const ending = " True True True 1500000000 1500000000"
	require.True(t, strings.HasSuffix(seen, ending), seen)
	for _, n := range c.Nodes {
		awaitPooled(t, c, n, "one", "two")
	}
	require.Equal(t, seen, c.Get(c.Nodes[0], "two", "/").Body)
	c.Sleep("two")
	reply := c.Get(c.Nodes[0], "two", "/")
	require.Equal(t, []string{"image", seen}, []string{reply.Wake(), reply.Body})

	c.Tidewell("destroy", "one", "--yes")
	c.Tidewell("restart", "two")
	c.Sleep("two")
	added, err := c.AddNode(c.Context())
	require.NoError(t, err)
	c.Tidewell("drain", c.Status("two").Owner)
	awaitPooled(t, c, added, "two")
	reply = c.Get(added, "two", "/")
	require.Equal(t, "image", reply.Wake())
	require.True(t, strings.HasSuffix(reply.Body, ending), reply.Body)
}

func TestReleasesOfTheLastVersionArePooledOnceAllReplicasAreUpgraded(t *testing.T) {
	t.Parallel()
	c, large := harness.Start(t, harness.Options{Nodes: 1, Binary: harness.BinaryAt(t, "53947997")}), strings.Repeat(rand.Text(), 10_000)
	node, names := c.Nodes[0], []string{"one", "two"}
	for i, name := range names {
		c.Deploy(name, pooledFolder(t, large, []string{"1000000000", "1500000000"}[i]), "--build", "true")
	}
	node.Stop(c.Context())
	node.Argv[0] = harness.Binary(t, false)
	c.Restart(node)
	for _, name := range names {
		require.Equal(t, "image", c.GetPatiently(node, name, "/").Wake()) // which raises its level
	}
	node.Stop(c.Context())
	c.Restart(node) // which begins with a sweep
	awaitPooled(t, c, node, names...)
	reply := c.GetPatiently(node, "two", "/")
	require.Equal(t, "image", reply.Wake())
	require.True(t, strings.HasSuffix(reply.Body, " 1500000000 1500000000"), reply.Body)
}
