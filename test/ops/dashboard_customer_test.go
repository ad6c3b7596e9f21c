package ops

import (
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

const injection = `<img src=x id=injected>`

// openShop signs a customer up, with an app that has two releases, a mark between two rows, and some requests. It sleeps.
func openShop(t *testing.T, c *harness.Cluster, account string) (admin *harness.Cluster, shop string) {
	admin, shop = signUp(c, account), account+"-shop"
	admin.Deploy(shop, harness.Folder(t, map[string]string{"Procfile": "web: exec node server.js", "server.js": `console.log("` + injection + `");
		require("http").createServer((q, r) => { r.statusCode = q.url == "/pay" ? 500 : 200; r.end(process.env.KEY) }).listen(process.env.PORT)`}), "-e", "KEY=first-secret")
	admin.SQL(shop, "create table notes (note text); insert into notes values ('kept')")
	admin.Tidewell("mark", shop, "before-import")
	admin.SQL(shop, "insert into notes values ('late')")
	newPanel(t, admin).do(`POST /v1/apps/%s/releases {"set_env": {"KEY": "second-secret"}, "note": %q}`, shop, injection)
	admin.Sleep(shop)
	c.GetPatiently(c.Live(), shop, "/pay")
	request, err := harness.NewRequest(c.Context(), c.Live(), http.MethodGet, shop, "/<i>path</i>"+strings.Repeat("/long", 30), nil)
	require.NoError(t, err)
	request.Header.Set("User-Agent", injection)
	answer, err := harness.HTTP.Do(request)
	require.NoError(t, err)
	require.NoError(t, answer.Body.Close())
	admin.Sleep(shop)
	return admin, shop
}

func TestDashboardForCustomers(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	signUp(c, "other").Deploy("others-site", siteFolder(t))
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"looking": aCustomerLooks, "acting": aCustomerActsByKeyboardOnAPhone, "the operator": theOperatorLooksAtACustomersApp,
		"offline": aWarningEndsWithItsCause, "in turn": aCustomerFollowsAnother,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, c.With(t))
		})
	}
}

func aCustomerLooks(t *testing.T, c *harness.Cluster) {
	admin, shop := openShop(t, c, "acme")
	admin.Deploy("acme-site", siteFolder(t))
	asleep := c.Status(shop)
	b := openDashboard(t, c, c.Nodes[1])
	b.signIn(c.Tidewell("tokens", "create", "old", "--app", "any"))
	b.shows("#problem", "needs a token of an account")

	b.signIn(admin.Tidewell("tokens", "create", "bob", "--role", "deploy"))
	b.shows("#who", "^acme/bob, role deploy")
	b.shows("#apps", `^acme-shop\s+asleep\s+v2[^\n]*\nacme-site[^\n]*\n?$`)
	b.shows("#account-usage", `Requests\s+2\s.*Errors and refusals\s+1\s`)
	b.click("#apps a")
	b.shows("#app-usage:has(rect)", `Requests\s+2\s.*Errors and refusals\s+1\s`)
	b.shows("#app-latency:has(circle.image)", `\d wakes?: median`)
	b.shows("#app-requests", `200.*GET /\S*path.*`+injection+`.*500.*GET /pay.*wake: image`)
	b.shows("#app-releases", `v2.*`+injection+`\s+current\s+v1.*Roll back`)
	b.shows("#app-history", `before-import, v1\s+Rewind`)
	b.shows("#app-log", injection)
	b.screenshot("customer")
	b.press("#request-filter", "F")
	b.shows("#app-requests tbody tr:only-child", "/pay")
	b.press("#app-step", "2")
	b.shows("#app-usage:has(rect)", "each hour")
	require.Equal(t, "null false", b.evaluate(`$("#injected, td i") + " " + $("#members").checkVisibility()`))
	require.NotRegexp(t, "-secret|others-site", b.evaluate(`document.body.innerHTML`))

	b.awaitRefreshes()
	audited := admin.Tidewell("audit", "--token", "acme/bob")
	for call, want := range map[string]int{"read-logs": 1, "read-releases": 1, "read-requests": 2} {
		require.Equal(t, want, strings.Count(audited, call), "only what the user asked for is in the audit:\n%s", audited)
	}
	require.Empty(t, b.evaluate(`performance.getEntriesByType("resource").filter((r) => !r.name.startsWith(location.origin) || r.responseStatus == 403).map((r) => r.name).filter((name) => !name.endsWith("/caller"))`))
	now := c.Status(shop)
	require.Equal(t, []any{app.Asleep, asleep.Epoch}, []any{now.State, now.Epoch}, "looking wakes nothing")

	b.evaluate(`location.hash = "acme-site"`)
	b.shows("#app-releases", `^[^\n]*\s+v1`)
	b.shows("#app-requests", "No such request")
	b.shows("#app-latency", "no wake")
	b.evaluate(`location.hash = "others-site"`)
	b.shows("#app", `^others-site\s+Your token does not cover this app.$`)
	require.Equal(t, "false", b.evaluate(`$("#app-details").checkVisibility()`))
	b.evaluate(`location.hash = "` + shop + `"`)
	b.shows("#restart", ".")
	c.Tidewell("suspend", "--account", "acme")
	b.shows("#who", "suspended")
	b.shows("#app-facts", "Suspended")
	b.shows("#app-history:not(:has(button))", "before-import")
	require.Empty(t, b.evaluate(`$$("[data-action], #requests, #log").filter((e) => e.checkVisibility())`))
	c.Tidewell("resume", "--account", "acme")

	b.evaluate(`window.wasSignedIn = true`)
	admin.Tidewell("tokens", "revoke", "bob")
	b.awaitReload()
	b.shows("#problem", "wrong or revoked")
	require.NotContains(t, b.evaluate(`document.body.textContent`), "acme")

	b.signIn(admin.Tidewell("tokens", "create", "eye", "--role", "read", "--app", "*-shop"))
	b.shows("#apps", `^acme-shop[^\n]*\n?$`)
	b.shows("#app-usage:has(rect)", "Requests")
	b.shows("#app-latency:has(circle)", "median")
	b.shows("#app-history", "before-import")
	require.Empty(t, b.evaluate(`$$("[data-action], #requests, #releases, #log").filter((e) => e.checkVisibility()) + $("#problem").innerText`))
	b.screenshot("reader")
	b.evaluate(`$("#restart").click()`) // hidden, so that the API alone stands in the way
	b.click("#proceed")
	b.shows("#confirm .failed", "it has the role read")
}

func (b tab) awaitReload() {
	b.c.Eventually("the page is loaded anew", func() bool {
		fresh, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](`!window.wasSignedIn && document.readyState == "complete"`))
		return err == nil && fresh
	})
}

func (b tab) awaitRefreshes() {
	b.c.Eventually("the open app has been refreshed twice", func() bool {
		return b.evaluate(`performance.getEntriesByType("resource").filter((r) => r.name.endsWith("/points")).length > 2`) == "true"
	})
}

// The operator's lines count against the account's day too.
func theOperatorLooksAtACustomersApp(t *testing.T, c *harness.Cluster) {
	b := openDashboard(t, c, c.Nodes[0])
	b.signIn(c.Token)
	b.evaluate(`location.hash = "others-site"`)
	b.awaitRefreshes()
	b.shows("#nodes", "node2")
	require.Equal(t, 1, strings.Count(c.Tidewell("audit", "--account", "other"), "read-logs"))
}

// tabTo presses Tab until the element has the focus, and then a key.
func (b tab) tabTo(selector, key string) {
	b.t.Helper()
	for i := 0; b.evaluate("document.activeElement.matches(`"+selector+"`)") != "true"; i++ {
		require.Less(b.t, i, 200, "the keyboard does not reach %s", selector)
		require.NoError(b.t, chromedp.Do(b.ctx, chromedp.KeyEvent(kb.Tab)))
	}
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.KeyEvent(key)))
}

func aCustomerActsByKeyboardOnAPhone(t *testing.T, c *harness.Cluster) {
	admin, shop := openShop(t, c, "phone")
	const notes = "select string_agg(note, ' ' order by note) from notes"
	b := openDashboard(t, c, c.Nodes[2])
	require.NoError(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(375, 740)))
	finish := func(outcome string) {
		t.Helper()
		b.tabTo("#proceed", kb.Enter)
		b.shows("#confirm", outcome)
		b.tabTo("#cancel", kb.Enter)
	}
	b.signIn(admin.Token)
	b.shows("#apps", shop)
	b.tabTo("#apps a", kb.Enter)
	for section, text := range map[string]string{"#app-requests": "/pay", "#app-releases": "v1", "#app-history": "before-import", "#app-usage": "Requests"} {
		b.shows(section, text)
	}
	b.screenshot("phone")
	require.Empty(t, b.evaluate(`$$("html, section, .rows").filter((e) => e.checkVisibility() && e.scrollWidth > e.clientWidth).map((e) => e.id || e.tagName)`), "is too wide")

	b.tabTo("#restart", kb.Enter)
	b.shows("#confirm", "keeps its data")
	finish("now at v3")
	b.shows("#app-releases", `v3.*restart\s+current\s+v2`)

	b.tabTo(`[aria-label="Roll back to v1"]`, kb.Enter)
	b.shows("#confirm", `Roll back phone-shop to v1.*unless you keep them: KEY\.`)
	admin.Tidewell("restart", shop)
	finish("another release meanwhile, so nothing was done")
	b.shows("#app-releases", `v4`)
	b.tabTo(`[aria-label="Roll back to v1"]`, kb.Enter)
	b.shows("#proceed", "Roll back")
	finish("now at v5")
	require.Equal(t, "first-secret", c.GetPatiently(c.Live(), shop, "/").Body)

	admin.Tidewell("env", "set", shop, "KEY=third-secret")
	b.shows("#app-releases", `v6`)
	mark := `#app-history [data-to="` + b.evaluate(`$$("#app-history tr").find((r) => r.innerText.includes("before-import")).dataset.key`) + `"]`
	b.tabTo(mark, kb.Enter)
	b.shows("#confirm", `\(before-import\), with v1.*discards all that was written to the database and /data since.*empties the cache for good.*drops: 0.*KEY`)
	b.screenshot("rewind")
	b.tabTo("#cancel", kb.Escape)
	require.Equal(t, "false true", b.evaluate("$('#confirm').open + ' ' + document.activeElement.matches(`"+mark+"`)"))
	require.Equal(t, "kept late", admin.SQL(shop, notes))

	b.tabTo(mark, kb.Enter)
	b.shows("#confirm", "Keep the current variables")
	b.tabTo("#keep_env", " ")
	finish(`now at v7\. To undo that, rewind to point \d+`)
	require.Equal(t, "kept", admin.SQL(shop, notes))
	require.Equal(t, "third-secret", c.GetPatiently(c.Live(), shop, "/").Body)
}
