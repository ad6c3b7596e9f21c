package ops

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

const countVisits = `let n = 0; require("http").createServer((req, res) => res.end(String(++n))).listen(process.env.PORT)`

func TestAHandshakeStartsReadingAndWakesNothing(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true, NodeFlags: []string{"--no-standby"}})
	home, entry, secure := c.Nodes[0], c.Nodes[1], freeAddrs(t, 1)[0]
	own := httptest.NewTLSServer(nil)
	defer own.Close()
	cert, key := ownCertificate(t, own)
	entry.Argv = append(entry.Argv, "--https", secure, "--tls-cert", cert, "--tls-key", key)
	c.Restart(entry)
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: node server.js", "server.js": countVisits}), "--node", home.Name)
	c.Tidewell("domains", "add", "shop", "example.com")
	require.Equal(t, "1", c.GetPatiently(home, "shop", "/").Body)

	config := own.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "example.com"
	for visit := 2; visit <= 3; visit++ {
		c.Sleep("shop")
		before, reading := c.Status("shop"), c.Arm(home, "image.read", "wait")
		var conn *tls.Conn
		var err error
		c.Eventually("a hello makes the home read", func() bool { // one that is busy does not guess
			conn, err = tls.Dial("tcp", secure, config)
			require.NoError(t, err)
			t.Cleanup(func() { conn.Close() })
			return reading.Fired()
		})
		reading.Release()
		after := c.Status("shop")
		require.Equal(t, app.Asleep, after.State)
		require.Equal(t, before.Epoch, after.Epoch, "nothing was spent")

		_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: example.com\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(visit), string(body))
		require.Equal(t, "image", response.Header.Get("Tidewell-Wake"))
	}
}
