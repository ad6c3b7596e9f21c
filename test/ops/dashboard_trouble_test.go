package ops

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func aWarningEndsWithItsCause(t *testing.T, c *harness.Cluster) {
	admin := signUp(c, "train")
	admin.Deploy("train-site", siteFolder(t))
	b := openDashboard(t, c, c.Nodes[0])
	require.NoError(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(375, 300)))
	b.evaluate(`$("#token").value = "a\u0001b"`)
	b.signIn("")
	require.NotContains(t, b.shows("#problem", "wrong or revoked"), "TIDEWELL_TOKEN")

	b.evaluate(`(window.online = fetch, window.fetch = (...call) => new Promise((go) => window.goOn = go).then(() => online(...call)))`)
	b.signIn(admin.Token)
	b.shows("#signing-in", ".")
	b.evaluate(`(window.fetch = online, goOn())`)
	b.click("#apps a")
	b.shows("#app-requests", "No such request")
	b.shows("#app-facts", `Account\s+train`)

	b.evaluate(`window.fetch = () => Promise.reject(new TypeError("offline"))`)
	b.click("#requests-again")
	b.shows("#problem", "No answer")
	require.Equal(t, "true", b.evaluate(`scrollY > 0 && $("#problem").getBoundingClientRect().top >= 0`), "the words are in sight")
	b.evaluate(`window.fetch = online`)
	c.Eventually("the warning has gone", func() bool { return b.evaluate(`$("#problem").innerText`) == "" })
}

func aCustomerFollowsAnother(t *testing.T, c *harness.Cluster) {
	first, second := signUp(c, "first"), signUp(c, "second")
	first.Deploy("secret-plan", siteFolder(t))
	b := openDashboard(t, c, c.Nodes[1])
	b.signIn(first.Tidewell("tokens", "create", "ann", "--role", "read"))
	b.click("#apps a")
	b.shows("#app-facts", "v1")
	b.evaluate(`window.wasSignedIn = true`)
	first.Tidewell("tokens", "revoke", "ann")
	b.awaitReload()
	b.signIn(second.Token)
	b.shows("#page", "No apps")
	require.NotContains(t, b.evaluate(`location.href + document.body.textContent`), "secret-plan")
}
