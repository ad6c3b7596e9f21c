package ops

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// tab is a node's dashboard in Chromium.
type tab struct {
	t   *testing.T
	c   *harness.Cluster
	ctx context.Context
}

func openDashboard(t *testing.T, c *harness.Cluster, node *dev.Node) tab {
	// The nodes need root, and Chromium starts as root only without its sandbox.
	ctx, stop := chromedp.NewExecAllocator(c.Context(), slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.NoSandbox, chromedp.DisableGPU, chromedp.WindowSize(1280, 900), chromedp.WSURLReadTimeout(harness.Patience),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	})...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate("http://"+node.API+"/")))
	return tab{t, c, ctx}
}

func (b tab) press(selector, keys string) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.SendKeys(chromedp.CSS(selector), keys)))
}

func (b tab) click(selector string) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.Click(chromedp.CSS(selector))))
}

func (b tab) signIn(token string) { b.press("#token", token+"\r") }

// evaluate runs an expression, in which $ and $$ find elements as in a browser's console.
func (b tab) evaluate(expression string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](
		"(($, $$) => String("+expression+"))((s) => document.querySelector(s), (s) => [...document.querySelectorAll(s)])"))
	require.NoError(b.t, err)
	return result
}

// shows waits until the element is displayed with text that matches, and returns that text.
func (b tab) shows(selector, pattern string) (text string) {
	b.t.Helper()
	b.c.Eventually(selector+" shows "+pattern, func() bool {
		text = b.evaluate("$(`" + selector + "`)?.checkVisibility() ? $(`" + selector + "`).innerText : ''")
		return regexp.MustCompile("(?s)" + pattern).MatchString(text)
	})
	return text
}

// screenshot saves the page in the folder that TIDEWELL_SCREENSHOTS names, if it is set.
func (b tab) screenshot(name string) {
	if dir := os.Getenv("TIDEWELL_SCREENSHOTS"); dir != "" {
		png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(dir, name+".png"), png, 0o644))
	}
}
