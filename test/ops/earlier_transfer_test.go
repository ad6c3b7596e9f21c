package ops

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// A thread is inside one large write until /rest reads it.
const stuckWriter = `
import concurrent.futures, http.server, os, select
data, (out, into) = os.urandom(200_000), os.pipe()
def write():
    try: return os.write(into, data)
    finally: os.close(into)
written = concurrent.futures.ThreadPoolExecutor().submit(write)
select.select([out], [], [])
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        if self.path == '/rest': self.wfile.write(b'%r %d' % (open(out, 'rb').read() == data, written.result()))
http.server.HTTPServer(('', int(os.environ['PORT'])), Handler).serve_forever()
`

// That release left such a thread in a page of its own code, which moves the rest.
func TestAWriteThatAnEarlierReleaseSavedHalfWayEndsWhole(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "193cba1")})
	c.Deploy("writer", harness.Folder(t, map[string]string{"Procfile": "web: /usr/bin/python3 s.py", "s.py": stuckWriter}))
	home := c.Owner("writer")
	c.Sleep("writer")
	home.Argv[0] = harness.Binary(t, false)
	c.Restart(home)
	reply := c.GetPatiently(home, "writer", "/rest")
	require.Equal(t, "True 200000", reply.Body)
	require.Equal(t, "image", reply.Wake())
	require.Equal(t, home, c.Owner("writer"))
	c.Sleep("writer")
	require.Equal(t, "image", c.GetPatiently(home, "writer", "/").Wake(), "that page is still mapped")
}
