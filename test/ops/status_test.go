package ops

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

// statusBecomes asks through a live node until the status is as wanted, since the directory may be electing a leader.
func statusBecomes(c *harness.Cluster, api *client.Client, name, what string, wanted func(client.Status) bool) {
	c.Eventually(what, func() bool {
		status, err := api.Status(c.Context(), name)
		return err == nil && wanted(status)
	})
}

// lastWakeFails calls visit until the app's newest wake has failed for that reason.
func lastWakeFails(t *testing.T, c *harness.Cluster, name, reason string, visit func()) {
	c.Eventually("the last wake says "+reason, func() bool {
		visit()
		wakes := wakesOf(t, c, name)
		return len(wakes) > 0 && strings.Contains(wakes[0].Failure, reason)
	})
}

func TestAnAppThatDoesNotListenYetIsWaking(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("deaf", harness.Folder(t, map[string]string{"Procfile": "web: exec sleep 600"}), "--no-start")
	c.Tidewell("redis", "deaf", "PING")
	require.Equal(t, http.StatusServiceUnavailable, c.Get(c.Nodes[0], "deaf", "/").Status)
	statusBecomes(c, c.API(c.Nodes[0]), "deaf", "it is waking beside a cache that runs", func(s client.Status) bool {
		c.Get(c.Nodes[0], "deaf", "/")
		return s.State == app.Waking && s.Parts[app.Cache] == app.Awake
	})
	lastWakeFails(t, c, "deaf", "no answer", func() {})
	c.Tidewell("destroy", "deaf", "--yes")
}

func TestStatusSaysWhatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("shop", testApp(t))
	home, other := c.Owner("shop"), c.Nodes[0]
	if other == home {
		other = c.Nodes[1]
	}
	api := c.API(other)

	home.Signal(syscall.SIGSTOP)
	statusBecomes(c, api, "shop", "a paused home's app is unknown", func(s client.Status) bool {
		return s.State == app.Unknown && s.HomeSilent && s.Parts[app.Web] == app.Unknown
	})
	c.Restart(home)
	statusBecomes(c, api, "shop", "it is stopped, with a reason", func(s client.Status) bool {
		return s.State == app.Stopped && s.Details[app.Web].Note != ""
	})
}

func TestEveryWakeIsRecordedWithItsOutcome(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("shop", testApp(t))
	c.Sleep("shop")

	c.Tidewell("psql", "shop", "-c", "select 1")
	c.GetPatiently(c.Nodes[0], "shop", "/")
	c.Eventually("the tunnel and the request each have a wake", func() bool {
		wakes := wakesOf(t, c, "shop")
		return len(wakes) == 2 && wakes[0].Cause == "request" && wakes[1].Cause == "tunnel"
	})

	c.Sleep("shop")
	require.Equal(t, http.StatusBadGateway, c.GetPatiently(c.Nodes[0], "shop", "/break").Status)
	lastWakeFails(t, c, "shop", "no response", func() {})
	lastWakeFails(t, c, "shop", "status 3", func() { c.Get(c.Nodes[0], "shop", "/") })
	b := openDashboard(t, c, c.Nodes[0])
	b.signIn(c.Token)
	b.shows("#percentiles", `Another \d+ unanswered`)
	b.shows("#apps", "shop")
	b.click("#apps a")
	b.shows("#app", `Last wake\s+shop (start app|no answer)`)
	b.screenshot("unanswered")

	c.Tidewell("run", "shop", "--", "rm", "/data/broken")
	require.Equal(t, http.StatusOK, c.GetPatiently(c.Nodes[0], "shop", "/").Status)
	b.shows("#app", `app\s+awake; earlier: .*Last wake\s+shop [\d.]+ m?s, cold`)

	c.Sleep("shop")
	c.Tidewell("restart", "shop")
	b.shows("#app-wake-title", "An earlier wake")
}

func TestDashboardNamesWhatIsWrong(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, map[string]string{
		"Procfile": `web: printf '\033[31mred\033[0m alert\n'; exec node server.js` + "\nmailer: exit 7",
	}))
	b := openDashboard(t, c, c.Nodes[0])
	b.evaluate(`$("#token").value = "\u201cquoted\u201d"`)
	b.signIn("")
	b.shows("#problem", "wrong or revoked")
	b.signIn(c.Token)

	b.evaluate(`location.hash = "hello"`)
	b.shows("#app-facts .failed", "exited with status 7")
	b.shows("#app-log", ": red alert")
	b.evaluate(`location.hash = "Hello"`)
	b.shows("#app", "There is no such app")
	b.press("#prefix", "x")
	b.shows("#page", "No app matches")
	b.evaluate(`void fetch("v1/wakes?app=gone", {headers: {Authorization: "Bearer " + sessionStorage.token}}).then((r) => { $("h1").title = r.status })`)
	b.shows(`h1[title="404"]`, ".")

	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	b.shows("#problem", "no quorum")
}
