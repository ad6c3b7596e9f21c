//go:build long

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// Three apps have a packet behind a reset. One has read both, one only the error, and one nothing.
// An unread packet whose sender is gone puts a save off, so the last two read on at SIGTERM.
func TestARestartLosesNeitherAResetNorThePacketBehindIt(t *testing.T) {
	t.Parallel()
	const source = `import http.server, os, signal, socket
own, peer = socket.socketpair(type=socket.SOCK_SEQPACKET)
own.send(b"job")
peer.send(b"goodbye")
peer.close()
seen = []
def read():
    try: seen.append(own.recv(9) or b"end")
    except ConnectionResetError: seen.append(b"reset")
def leave(*_):
    for _ in range(3): read()
    with open("/data/seen", "wb") as f: f.write(b" ".join(seen))
    os._exit(0)
signal.signal(signal.SIGTERM, leave)
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/read": read()
        body = open("/data/seen", "rb").read() if self.path == "/left" else b" ".join(seen)
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
`
	c := harness.Start(t, harness.Options{})
	home, names := c.Nodes[0], []string{"read", "half-read", "unread"}
	folder := harness.Folder(t, map[string]string{"Procfile": "web: /usr/bin/python3 app.py", "app.py": source})
	for _, name := range names {
		c.Deploy(name, folder, "--node", home.Name, "--idle", "1h")
		c.Tidewell("redis", name, "SET", "note", "kept")
	}
	require.Equal(t, "reset", c.GetPatiently(home, "half-read", "/read").Body)
	require.Equal(t, "reset", c.GetPatiently(home, "read", "/read").Body)
	require.Equal(t, "reset goodbye", c.GetPatiently(home, "read", "/read").Body)

	home = c.Owner("unread")
	home.Stop(c.Context())
	c.Restart(home)

	require.Equal(t, "reset goodbye end", c.GetPatiently(home, "read", "/read").Body, "it keeps its memory")
	require.Equal(t, "reset goodbye end end", c.GetPatiently(home, "half-read", "/left").Body, "it is told to stop, and finds its packet")
	require.Equal(t, "reset goodbye end", c.GetPatiently(home, "unread", "/left").Body, "it is told to stop, and finds both")
	for _, name := range names {
		require.Contains(t, c.Tidewell("redis", name, "GET", "note"), "kept", name)
	}
}
