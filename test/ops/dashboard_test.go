package ops

import (
	"os"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// TIDEWELL_SCREENSHOT names a PNG file to save the page to.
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

	// The nodes need root, and Chromium starts as root only without its sandbox.
	ctx, stop := chromedp.NewExecAllocator(c.Context(), slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.NoSandbox, chromedp.DisableGPU, chromedp.WindowSize(1280, 900), chromedp.WSURLReadTimeout(harness.Patience),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	})...)
	defer stop()
	ctx, closeTab := chromedp.NewContext(ctx)
	defer closeTab()
	signIn := func(token string) {
		require.NoError(t, chromedp.Do(ctx, chromedp.SendKeys(chromedp.CSS("#token"), token+"\r")))
	}
	evaluate := func(expression string) string {
		t.Helper()
		result, err := chromedp.Run(ctx, chromedp.Evaluate[string]("String("+expression+")"))
		require.NoError(t, err)
		return result
	}
	// The page replaces its elements as it refreshes, so each is found and read in one step.
	text := func(selector string) (found string) {
		t.Helper()
		c.Eventually(selector, func() bool {
			found = evaluate(`document.querySelector("` + selector + `")?.innerText ?? ""`)
			return found != ""
		})
		return found
	}

	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate("http://"+c.Nodes[2].API+"/")))
	signIn("wrong")
	require.Contains(t, text("#problem"), "wrong or revoked")
	signIn(c.Token)
	require.Regexp(t, `(?s)hello\s+awake.*later\s+stopped`, text("main:not([hidden]) #apps"))
	require.Regexp(t, `(?s)node0\s+up.*node2\s+up`, text("#nodes"))
	require.Contains(t, text("#percentiles"), "7 wakes")
	require.Equal(t, "7", evaluate(`document.querySelectorAll("#latency circle.image").length`))
	require.Equal(t, "6", evaluate(`document.querySelectorAll("#waterfalls svg:has(.app):has(.db):has(.cache)").length`))

	evaluate(`document.querySelector("#apps a").click()`)
	require.Regexp(t, `(?s)Woken by\s+request.*Awake because\s+last used`, text("#app-facts"))
	require.Contains(t, text("#app-log"), markup)
	require.Equal(t, "Tidewell null", evaluate(`document.title + " " + document.getElementById("injected")`))

	if file := os.Getenv("TIDEWELL_SCREENSHOT"); file != "" {
		png, err := chromedp.Run(ctx, chromedp.FullScreenshot(100))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(file, png, 0o644))
	}
}
