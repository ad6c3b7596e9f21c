package ops

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestDashboardInABrowser(t *testing.T) {
	t.Parallel()
	const markup = `<img src=x id=injected><script>document.title='injected'</script>`
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, map[string]string{"Procfile": `web: echo "$GREETING"; exec node server.js`}), "-e", "GREETING="+markup)
	c.Deploy("later", harness.NodeApp(t, nil), "--no-start")
	for i := range 7 {
		c.Sleep("hello")
		count(t, c, c.Nodes[i%3])
	}

	b := openDashboard(t, c, c.Nodes[2])
	b.signIn("wrong")
	b.shows("#problem", "wrong or revoked")
	b.signIn(c.Token)
	b.shows("#apps", `hello\s+awake.*later\s+stopped`)
	b.shows("#nodes", `node0\s+up.*node2\s+up`)
	b.shows("#percentiles", "^7 wakes")
	require.Equal(t, "7", b.evaluate(`$$("#latency circle.image").length`))
	require.Equal(t, "6", b.evaluate(`$$("#waterfalls svg:has(.app):has(.db):has(.cache):has(.handler):has(.tick)").length`))
	b.evaluate(`void import("./charts.js").then((charts) => { $("h1").title = charts.percentiles([10, 400, 20, 30].map((ms) => ({took_ns: ms * 1e6}))) })`)
	b.shows(`h1[title="4 wakes: median 25 ms, slowest 400 ms"]`, ".")

	b.click("#apps a")
	b.shows("#app-facts", `Woken by\s+request.*Awake because\s+last used`)
	b.shows("#app-wake", `hello.*claim.*handler`)
	require.Contains(t, b.shows("#app-log", "."), markup)
	require.Equal(t, "Tidewell null", b.evaluate(`document.title + " " + $("#injected")`))
	b.screenshot("dashboard")

	c.Tidewell("destroy", "hello", "--yes")
	b.shows("#app", `^hello\s+There is no such app[^\n]*$`)

	c.Nodes[2].Signal(syscall.SIGSTOP)
	resume := func() { c.Nodes[2].Signal(syscall.SIGCONT) }
	defer resume()
	b.shows("#problem", "No answer from")
	b.shows("#age", `Updated \d\d+ s ago`)
	b.shows(".stale #apps", "later")
	b.shows(".stale #nodes", "node2")
	b.screenshot("hung")
	resume()
	b.shows("body:not(:has(.stale)) #age", `Updated \d s ago`)
	require.Empty(t, b.evaluate(`$("#problem").innerText`))
}

func TestDashboardKeepsTheReadersPlace(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	dir := testApp(t)
	for i := range 26 {
		c.Deploy(fmt.Sprintf("idle-%02d", i), dir, "--no-start")
	}
	c.Deploy("chatty", dir)
	c.Get(c.Nodes[0], "chatty", "/say?"+strings.Repeat("early,", 30))

	b := openDashboard(t, c, c.Nodes[0])
	b.signIn(c.Token)
	b.shows("#apps", `^chatty.*idle-23[^\n]*\n?$`)
	b.click("#next")
	b.shows("#apps", `^idle-24.*idle-25`)
	b.shows("#next:disabled", ".")
	b.click("#previous")
	b.shows("#apps", `^chatty`)

	const atEnd = `$("#app-log").scrollTop > 0 && $("#app-log").scrollHeight - $("#app-log").scrollTop - $("#app-log").clientHeight < 2`
	b.click("#apps a")
	b.shows("#app-log", "early")
	require.Equal(t, "true", b.evaluate(atEnd))
	require.Equal(t, "true", b.evaluate(`$("#app").getBoundingClientRect().top >= 0 && $("#app").getBoundingClientRect().bottom <= innerHeight`))

	b.evaluate(`$("#apps a").focus({preventScroll: true})`)
	b.evaluate(`getSelection().selectAllChildren($$("#app-log div").findLast((line) => line.innerText.includes("early")))`)
	c.Deploy("a-newcomer", dir, "--no-start")
	c.Get(c.Nodes[0], "chatty", "/say?"+strings.Repeat("late,", 15))
	b.shows("#apps", `^a-newcomer`)
	b.shows("#app-log", "(late.*){15}")
	require.Contains(t, b.evaluate(`getSelection()`), "early")
	require.Equal(t, "#chatty", b.evaluate(`document.activeElement.hash`))
	require.Equal(t, "true", b.evaluate(atEnd))

	b.press("#state", "awake")
	b.shows("#apps", `^chatty\s+awake[^\n]*\n?$`)
}
