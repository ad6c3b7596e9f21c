//go:build long

package ops

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// earlierBuilds are commits whose clusters may be in use: 0.1, and main since.
var earlierBuilds = []string{"8e5cc0a", "4b00ab4"}

// The called app may boot, if it sleeps on an upgraded node and wakes on one that is not.
func TestRollingUpgradeLosesNoRequestAndNoEarlierImage(t *testing.T) {
	t.Parallel()
	for _, commit := range earlierBuilds {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, commit)})
			rollOver(t, c, func(got counters, want int) bool { return got.Database == want })
		})
	}
}

// Images go both ways between the two builds, so no part boots.
func TestRollingUpgradeFromTheLastReleaseLosesNoImage(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "c14f7b6")})
	rollOver(t, c, func(got counters, want int) bool { return got == counters{want, want, want} })
}

const walker = `
import http.server, os
os.mkdir('/data/d')
for i in range(5000): open(f'/data/d/{i}', 'w').close()
walk = os.scandir('/data/d')
next(walk)
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        if self.path == '/rest': self.wfile.write(b'%d' % len(list(walk)))
http.server.HTTPServer(('', int(os.environ['PORT'])), Handler).serve_forever()
`

func TestAnImageThatTheLastReleaseWouldMisreadWakesOnAnUpgradedNode(t *testing.T) {
	t.Parallel()
	for old := range 2 { // one of them is the first choice for a standby
		t.Run(fmt.Sprint(old), func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "5369cf9")})
			earlier, upgraded, home := c.Nodes[old], c.Nodes[1-old], c.Nodes[2]
			for _, n := range []*dev.Node{upgraded, home} {
				n.Argv[0] = harness.Binary(t, false)
				c.Restart(n)
			}
			c.Deploy("walker", harness.Folder(t, map[string]string{"Procfile": "web: /usr/bin/python3 s.py", "s.py": walker}), "--node", home.Name)
			require.Equal(t, home, c.Owner("walker"))
			require.Contains(t, c.Refused("move", "walker", earlier.Name), "cannot run there")
			home.Stop(c.Context())
			reply := c.GetPatiently(earlier, "walker", "/rest")
			require.Equal(t, "4999", reply.Body)
			require.Equal(t, "image", reply.Wake())
		})
	}
}
