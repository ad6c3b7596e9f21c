package e2e

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/csv"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/front/requests"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

//go:embed testdata/meter.js
var meterSource string

func deployMeter(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, harness.Folder(t, map[string]string{"meter.js": meterSource, "Procfile": "web: node meter.js"}))
}

func loggedRequests(t *testing.T, c *harness.Cluster, name string, flags ...string) (all []requests.Request) {
	output := c.Tidewell(append([]string{"logs", name, "--requests", "--json"}, flags...)...)
	require.NoError(t, client.ReadLogLines(strings.NewReader(output), func(r requests.Request) { all = append(all, r) }))
	return all
}

func pathsOf(all []requests.Request) (paths []string) {
	for _, r := range all {
		paths = append(paths, r.Path)
	}
	return paths
}

// openEcho upgrades a connection to the meter, and sends so many bytes there and back.
func openEcho(t *testing.T, n *dev.Node, name string, bytes int) net.Conn {
	conn, err := net.Dial("tcp", n.HTTP)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(harness.Patience)))
	fmt.Fprintf(conn, "GET /socket HTTP/1.1\r\nHost: %s.localhost\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\n", name)
	in := bufio.NewReader(conn)
	resp, err := http.ReadResponse(in, nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusSwitchingProtocols, resp.StatusCode)
	_, _ = conn.Write(make([]byte, bytes))
	_, err = io.CopyN(io.Discard, in, int64(bytes))
	require.NoError(t, err)
	return conn
}

func TestRequestsAreLogged(t *testing.T) {
	runTogether(t, map[string]scenario{
		"each-once": eachRequestHasOneLine, "text": requestsStayText, "site": aSitesRequestsAreLogged,
		"follow": requestsAreFollowed, "status": statusNamesRequests,
	})
}

func eachRequestHasOneLine(t *testing.T, c *harness.Cluster, name string) {
	deployMeter(t, c, name)
	home := c.Owner(name)
	entry := c.Others(home)[0]
	c.Sleep(name)
	require.Equal(t, "image", c.Get(entry, name, "/first?bytes=10&key=secret").Wake())
	c.Get(home, name, "/failed?status=500")
	since := time.Now()
	c.Get(entry, name, "/slow?wait=1100")
	_, err := harness.Send(c.Context(), entry, http.MethodPost, name, "/upload?bytes=70000", strings.Repeat("x", 100000))
	require.NoError(t, err)
	require.Equal(t, http.StatusBadGateway, c.Get(entry, name, "/crash?crash=1").Status)
	require.NoError(t, openEcho(t, entry, name, 300).Close())
	var all []requests.Request
	c.Eventually("all lines", func() bool { all = loggedRequests(t, c, name); return len(all) >= 6 })

	require.Equal(t, []string{"/first", "/failed", "/slow", "/upload", "/crash", "/socket"}, pathsOf(all))
	for i, want := range []string{"GET 200 0 10 forwarded image", "GET 500 0 0 forwarded ", "GET 200 0 0 forwarded ", "POST 200 100000 70000 forwarded ", "GET 502 0 0 unknown ", "GET 101 300 300 forwarded "} {
		r := all[i]
		assert.Equal(t, want, fmt.Sprint(r.Method, " ", r.Status, r.BytesIn, r.BytesOut, " ", r.Outcome, " ", r.Wake))
	}
	assert.Equal(t, []string{"/failed", "/crash"}, pathsOf(loggedRequests(t, c, name, "--status", "5xx")))
	assert.Equal(t, []string{"/failed"}, pathsOf(loggedRequests(t, c, name, "--status", "500,404", "-n", "1")))
	assert.Contains(t, pathsOf(loggedRequests(t, c, name, "--slow", "1s")), "/slow")
	assert.Empty(t, loggedRequests(t, c, name, "--slow", "1h"))
	assert.Equal(t, all[2:], loggedRequests(t, c, name, "--since", since.Format(time.RFC3339Nano)))
	assert.NotContains(t, c.Tidewell("logs", name, "--requests"), "secret")
	assert.NotContains(t, c.Tidewell("logs", name), "/first")
	assert.Contains(t, c.Refused("logs", name, "--requests", "--status", "5x"), "such as 5xx")
	assert.Contains(t, c.Refused("logs", name, "--slow", "1s"), "--requests")

	leaving, leave := context.WithCancel(c.Context())
	go func() { _, _ = harness.Send(leaving, entry, http.MethodGet, name, "/left?wait=600000", "") }()
	c.Eventually("an open request", func() bool { return strings.Contains(c.Status(name).AwakeBecause, "(GET /left)") })
	leave()
	c.Eventually("its line", func() bool {
		return slices.Equal(pathsOf(loggedRequests(t, c, name, "--status", "499")), []string{"/left"})
	})
}

func requestsStayText(t *testing.T, c *harness.Cluster, name string) {
	deployMeter(t, c, name)
	req, err := harness.NewRequest(c.Context(), c.Nodes[1], http.MethodGet, name, "/%1B[2J%0A%22,<b>%FF", nil)
	require.NoError(t, err)
	req.Header.Set("User-Agent", "=1+1;@SUM(A1)\t\",\u009b2J\u202e\xff")
	resp, err := harness.HTTP.Do(req)
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	c.Eventually("its line", func() bool { return len(loggedRequests(t, c, name)) == 1 })

	const path, agent = `/%1B[2J%0A",<b>%FF`, `=1+1;@SUM(A1)%09",%C2%9B2J%E2%80%AE%FF`
	logged := loggedRequests(t, c, name)[0]
	assert.Equal(t, []string{path, agent}, []string{logged.Path, logged.UserAgent})
	assert.Regexp(t, `^[ -~]+$`, c.Tidewell("logs", name, "--requests"))
	rows, err := csv.NewReader(strings.NewReader(c.Tidewell("logs", name, "--requests", "--csv"))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 2)
	assert.Equal(t, []string{path, "'=1+1;'" + agent[5:]}, []string{rows[1][slices.Index(rows[0], "path")], rows[1][slices.Index(rows[0], "user_agent")]})
}

func aSitesRequestsAreLogged(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, harness.Folder(t, map[string]string{"index.html": strings.Repeat("x", 5000)}), "--static", ".")
	for _, n := range c.Nodes {
		c.Get(n, name, "/")
	}
	c.Get(c.Nodes[0], name, "/missing")
	c.Eventually("all lines", func() bool { return len(loggedRequests(t, c, name)) == 4 })
	for _, r := range loggedRequests(t, c, name, "--status", "200") {
		assert.EqualValues(t, 5000, r.BytesOut)
	}
	assert.Equal(t, []string{"/missing"}, pathsOf(loggedRequests(t, c, name, "--status", "4xx")))
}

func requestsAreFollowed(t *testing.T, c *harness.Cluster, name string) {
	deployMeter(t, c, name)
	c.Get(c.Live(), name, "/before?status=500")
	paths := make(chan string, 10)
	go func() {
		_ = c.API(c.Live()).Requests(c.Context(), name, requests.Filter{Statuses: []string{"5xx"}}, 10, true, func(line client.RequestLine) { paths <- line.Path })
		close(paths)
	}()
	require.Equal(t, "/before", <-paths)
	c.Tidewell("move", name, c.Others(c.Owner(name))[0].Name)
	c.Get(c.Live(), name, "/well")
	c.Get(c.Live(), name, "/after?status=500")
	require.Equal(t, "/after", <-paths)
}

func statusNamesRequests(t *testing.T, c *harness.Cluster, name string) {
	deployMeter(t, c, name)
	c.Sleep(name)
	entry := c.Others(c.Owner(name))[0]
	c.Get(entry, name, "/wp-login.php?password=secret")
	c.Get(entry, name, "/later")
	c.Eventually("the last visit", func() bool { return strings.HasSuffix(c.Status(name).AwakeBecause, "last visit: GET /later") })
	openEcho(t, entry, name, 1)
	status := c.Tidewell("status", name)
	assert.Regexp(t, `woken by +request GET /wp-login.php\n`, status)
	assert.Contains(t, status, "1 (GET /socket)")
}

func TestRefusalsAreLoggedAndAllLogsDrained(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var drained []byte
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mu.Lock()
		defer mu.Unlock()
		drained = append(drained, body...)
	}))
	t.Cleanup(receiver.Close)
	c := harness.Start(t, harness.Options{Nodes: 4, NodeFlags: []string{"--log-drain", receiver.URL}})
	deployMeter(t, c, "shop")
	var replicas []*dev.Node
	for _, name := range c.Status("shop").Replicas {
		replicas = append(replicas, c.Node(name))
	}
	entry := c.Nodes[slices.IndexFunc(c.Nodes, func(n *dev.Node) bool { return !slices.Contains(replicas, n) })]
	c.Get(entry, "shop", "/served")
	for _, n := range replicas {
		n.Stop(c.Context())
	}
	require.Equal(t, http.StatusServiceUnavailable, c.Get(entry, "shop", "/refused").Status)
	c.Restart(replicas...)
	c.Eventually("the refusal", func() bool {
		return slices.Equal(pathsOf(loggedRequests(t, c, "shop")), []string{"/served", "/refused"})
	})
	c.Tidewell("drain", c.Owner("shop").Name)
	assert.Equal(t, []string{"/served", "/refused"}, pathsOf(loggedRequests(t, c, "shop")))
	c.Tidewell("accounts", "create", "acme")
	c.Deploy("blog", harness.Folder(t, map[string]string{"index.html": "hello"}), "--account", "acme")
	c.Get(entry, "blog", "/")
	for _, want := range []string{`"app":"blog","account":"acme","source":"request"`, `"app":"shop","source":"app","text":"listening"`, `"path":"/served","status":200`, `"path":"/refused","status":503`, `"msg":"node is ready"`} {
		c.Eventually(want, func() bool {
			mu.Lock()
			defer mu.Unlock()
			return strings.Contains(string(drained), want)
		})
	}
}
