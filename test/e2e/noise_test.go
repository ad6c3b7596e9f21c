package e2e

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

const crawler, monitor = "Mozilla/5.0 (compatible; Googlebot/2.1)", "Uptime-Kuma/1.23.11"

// noisyFolder has an app whose /write changes a file, whose /db asks the database, and whose /work is busy for ever after its answer.
func noisyFolder(t *testing.T) string {
	return harness.NodeApp(t, map[string]string{"server.js": `require("http").createServer(async (q, r) => {
		if (q.url == "/write") require("fs").appendFileSync("/data/visits", "x")
		else if (q.url == "/db") { const db = new (require("pg").Client)(process.env.DATABASE_URL); await db.connect(); await db.end() }
		else if (q.url == "/work") setInterval(() => require("fs").writeFileSync("/tmp/tidewell/awake-until", String(Date.now() / 1000 + 60)), 100, require("fs").mkdirSync("/tmp/tidewell"))
		else if (q.url != "/") r.statusCode = 404
		r.end("the app's")
	}).listen(process.env.PORT)`})
}

func getAs(t *testing.T, c *harness.Cluster, n *dev.Node, name, path, agent string) harness.Reply {
	request, err := harness.NewRequest(c.Context(), n, http.MethodGet, name, path, nil)
	require.NoError(t, err)
	request.Header.Set("User-Agent", agent)
	response, err := harness.HTTP.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return harness.Reply{Status: response.StatusCode, Header: response.Header, Body: string(body)}
}

// staysAwake outlasts the time after which noise lets an app sleep.
func staysAwake(t *testing.T, c *harness.Cluster, name string) {
	time.Sleep(7 * time.Second)
	require.Equal(t, app.Awake, c.Status(name).State)
}

// The default idle time is longer than the harness's patience, so any sleep here is an early one.
func TestNoise(t *testing.T) {
	runTogether(t, map[string]scenario{"short": noiseLetsAnAppSleepAndAVisitorDoesNot, "work": workThatNoiseBeginsGoesOn, "dense": denseNoiseKeepsAnAppAwake, "rules": aRuleAnswersWithoutAWake})
}

func noiseLetsAnAppSleepAndAVisitorDoesNot(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, noisyFolder(t))
	c.GetPatiently(c.Nodes[0], name, "/db")
	c.Sleep(name)
	lastUse := c.Status(name).LastUsed
	for i, stray := range [][2]string{{"/phpmyadmin", "curl/8"}, {"/write", crawler}} {
		reply := getAs(t, c, c.Others(c.Owner(name))[i], name, stray[0], stray[1])
		require.Equal(t, []string{"image", "the app's"}, []string{reply.Wake(), reply.Body})
		awaitState(c, name, app.Asleep)
	}
	require.Equal(t, lastUse, c.Status(name).LastUsed)
	require.Regexp(t, `sleep\s(?s:.*)noise$`, c.Tidewell("history", name))

	c.Get(c.Nodes[0], name, "/db")
	db := c.Status(name).Details[app.DB]
	require.True(t, slices.ContainsFunc(db.Phases, func(p host.Phase) bool { return p.Start.Before(db.Asked) }), "the visitor's database is still rebuilt ahead: %+v", db)
	getAs(t, c, c.Nodes[1], name, "/", monitor)
	staysAwake(t, c, name)
}

func workThatNoiseBeginsGoesOn(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, noisyFolder(t))
	c.Sleep(name)
	getAs(t, c, c.Nodes[0], name, "/work", monitor)
	c.Eventually("the work is seen", func() bool { return strings.Contains(c.Status(name).AwakeBecause, "holds sleep off") })
}

func denseNoiseKeepsAnAppAwake(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, noisyFolder(t))
	c.Sleep(name)
	for range 2 {
		getAs(t, c, c.Nodes[0], name, "/", monitor)
		awaitState(c, name, app.Asleep)
	}
	getAs(t, c, c.Nodes[0], name, "/", monitor)
	staysAwake(t, c, name)
	require.Contains(t, c.Status(name).AwakeBecause, "only probes")
}

func aRuleAnswersWithoutAWake(t *testing.T, c *harness.Cluster, name string) {
	dir := noisyFolder(t)
	require.Contains(t, c.Refused("deploy", name, dir, "--refuse", "wp-*"), "begin with /")
	c.Deploy(name, dir, "--refuse", "/wp-*", "--refuse", "*.php")
	requireRefusals := func() {
		for _, n := range c.Nodes {
			for _, path := range []string{"/wp-admin/a?b", "/a/b%2Ephp"} {
				reply := c.Get(n, name, path)
				require.Equal(t, []any{http.StatusForbidden, "blocked"}, []any{reply.Status, reply.Header.Get("Tidewell-Error")})
			}
		}
	}
	requireRefusals()
	c.Sleep(name)
	epoch := c.Status(name).Epoch
	requireRefusals()
	require.Equal(t, epoch, c.Status(name).Epoch)
	c.Eventually("they are logged", func() bool { return strings.Contains(c.Tidewell("logs", name, "--requests"), "GET /a/b.php [blocked]") })
	require.Contains(t, c.Tidewell("usage", name, "--json"), `"refused": 0`)
	require.Equal(t, "the app's", c.Get(c.Nodes[0], name, "/a/wp-").Body)

	c.Deploy(name, dir)
	requireRefusals()
	c.Deploy(name, dir, "--refuse", "none")
	for _, n := range c.Nodes {
		require.Equal(t, "the app's", c.Get(n, name, "/a.php").Body)
	}
}

func TestAnAppThatNoiseHasBootedRestsBeforeItSleeps(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--boot-rest", "1h"}})
	c.Deploy("shop", noisyFolder(t), "--no-start")
	c.Eventually("it boots", func() bool { return getAs(t, c, c.Nodes[0], "shop", "/", monitor).Status == http.StatusOK })
	staysAwake(t, c, "shop")
}
