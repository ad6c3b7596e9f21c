package ops

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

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

// ticking writes to its log whenever it runs.
const ticking = `let n = 0; const fs = require("fs"); setInterval(() => console.log("tick"), 5);
require("http").createServer((req, res) => res.end(++n + " " + fs.statSync("server.js").dev)).listen(process.env.PORT)`

func TestProcessesThatAHandshakeRebuildsRunOnlyForARequest(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{NodeFlags: []string{"--no-standby"}})
	home, entry, secure := c.Nodes[0], c.Nodes[1], freeAddrs(t, 1)[0]
	own := httptest.NewTLSServer(nil)
	defer own.Close()
	cert, key := ownCertificate(t, own)
	entry.Argv = append(entry.Argv, "--https", secure, "--tls-cert", cert, "--tls-key", key)
	c.Restart(entry)
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: exec node server.js", "server.js": ticking}), "--node", home.Name)
	c.Tidewell("domains", "add", "shop", "example.com")
	_, device, _ := strings.Cut(c.GetPatiently(home, "shop", "/").Body, " ")
	config := own.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "example.com"
	id, visits := c.Status("shop").ID, 1

	visit := func() {
		t.Helper()
		visits++
		reply := c.GetPatiently(entry, "shop", "/")
		require.Equal(t, fmt.Sprint(visits, " ", device), reply.Body, "it has kept its memory and its files' numbers")
	}
	// greet puts the app to sleep, and returns the process that a handshake has rebuilt. A busy machine may not see that in time.
	greet := func() (pid int) {
		for pid == 0 {
			c.Sleep("shop")
			c.Eventually("its processes are gone", func() bool { return len(harness.Processes(id)) == 0 })
			for began := time.Now(); pid == 0 && time.Since(began) < 5*time.Second; time.Sleep(10 * time.Millisecond) {
				conn, err := tls.Dial("tcp", secure, config) // the first may come before the sleep is tidied up
				require.NoError(t, err)
				require.NoError(t, conn.Close())
				pid = nodeProcess(id)
			}
			if require.Less(t, visits, 12, "no handshake has rebuilt it"); pid == 0 {
				visit()
			}
		}
		return pid
	}

	greet()
	before, logs := c.Status("shop"), c.Tidewell("logs", "shop")
	c.Eventually("the processes go when no request follows", func() bool { return len(harness.Processes(id)) == 0 })
	after := c.Status("shop")
	require.Equal(t, app.Asleep, after.State)
	require.Equal(t, before.Epoch, after.Epoch, "nothing was spent")
	require.Equal(t, logs, c.Tidewell("logs", "shop"), "nothing has run")
	visit()

	for isTakenOver := false; !isTakenOver; {
		pid := greet()
		visit()
		isTakenOver = nodeProcess(id) == pid
	}

	greet()
	require.Equal(t, "1", strings.TrimSpace(c.SQL("shop", "SELECT 1")), "a claim for another part does without it")
	visit()
}

// nodeProcess returns the pid of the stack's Node, or 0.
func nodeProcess(id app.ID) int {
	for _, pid := range harness.Processes(id) {
		if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)); string(name) == "node\n" {
			return pid
		}
	}
	return 0
}
