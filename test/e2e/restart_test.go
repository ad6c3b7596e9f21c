package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestEveryNodeRestarts(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	deployProbe(t, c, "probe")
	last := readVisit(t, c.GetPatiently(c.Nodes[0], "probe", "/visit"))

	c.Sleep("probe")
	c.Restart(c.Nodes...)
	reply := c.GetPatiently(c.Nodes[1], "probe", "/visit")
	last = last.next()
	require.Equal(t, last, readVisit(t, reply), "killed while the app slept")
	require.Equal(t, "image", reply.Wake())

	for i, node := range c.Nodes {
		node.Stop(c.Context())
		last = last.next()
		require.Equal(t, last, readVisit(t, c.Get(c.Nodes[(i+1)%3], "probe", "/visit")), "%s stopped while the app was awake", node.Name)
		c.Restart(node)
	}

	id := c.Status("probe").ID
	c.Kill()
	c.Eventually("no part outlives its node", func() bool { return len(harness.Processes(id)) == 0 })
	c.Restart(c.Nodes...)
	after := readVisit(t, c.GetPatiently(c.Nodes[2], "probe", "/visit"))
	require.Equal(t, visit{Boot: after.Boot, Session: after.Session, Memory: 1, Cache: 1, Rows: last.Rows + 1}, after, "killed while the app was awake")
}

// A save would have to take the socket's error, which this app never reads.
func TestARestartKeepsTheCacheOfAnAppThatIsNeverFitToSave(t *testing.T) {
	t.Parallel()
	const source = `import http.server, os, socket
own, peer = socket.socketpair(type=socket.SOCK_SEQPACKET)
own.send(b"job")
peer.send(b"goodbye")
peer.close()
http.server.HTTPServer(("127.0.0.1", int(os.environ["PORT"])), http.server.SimpleHTTPRequestHandler).serve_forever()
`
	c := harness.Start(t, harness.Options{})
	c.Deploy("reset", harness.Folder(t, map[string]string{"Procfile": "web: /usr/bin/python3 app.py", "app.py": source}))
	c.Tidewell("redis", "reset", "SET", "note", "kept")

	home := c.Owner("reset")
	home.Stop(c.Context())
	c.Restart(home)

	require.Equal(t, "cold", c.GetPatiently(c.Live(), "reset", "/").Wake())
	require.Contains(t, c.Tidewell("redis", "reset", "GET", "note"), "kept")
}
