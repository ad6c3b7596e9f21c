package ops

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/usage"
	"tidewell/test/harness"
)

const alertRules = "../../packaging/alerts.yml"

func TestAlertsNameOnlySeriesThatExist(t *testing.T) {
	t.Parallel()
	drain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(drain.Close)
	c, _ := startArchiving(t, harness.Options{Nodes: 1, Env: []string{"TIDEWELL_LOG_DRAIN=" + drain.URL}})
	req, err := http.NewRequestWithContext(c.Context(), http.MethodGet, "http://"+c.Live().API+"/metrics", nil)
	require.NoError(t, err)
	req.Header.Set("Authorization", "Bearer "+c.Token)
	resp, err := harness.HTTP.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	scrape, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	rules, err := os.ReadFile(alertRules)
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`tidewell_\w+`).FindAllString(string(rules), -1) {
		assert.Regexp(t, `\n`+name+`[{ ]`, string(scrape))
	}
	assert.Contains(t, string(scrape), `_bucket{wake="image",le="0.5"}`)
}

func TestUsageBeginsOnceAllReplicasAreUpgraded(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "53947997")})
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": `web: node -e 'require("http").createServer((_, r) => r.end()).listen(process.env.PORT)'`}))
	c.Deploy("site", harness.Folder(t, map[string]string{"index.html": "x"}), "--static", ".")
	c.Binary = harness.Binary(t, false)
	visitAll := func() {
		for _, n := range c.Nodes {
			require.Equal(t, http.StatusOK, c.GetPatiently(n, "shop", "/seen").Status)
			require.Equal(t, http.StatusOK, c.GetPatiently(n, "site", "/").Status)
		}
	}
	for i, n := range c.Nodes {
		n.Argv[0] = c.Binary
		c.Restart(n)
		if i == 0 {
			c.Tidewell("move", "shop", n.Name)
			visitAll()
			c.Sleep("shop")
			assert.Contains(t, c.Tidewell("logs", "shop", "--requests"), "GET /seen")
			assert.Contains(t, c.Refused("usage", "shop"), "must run a newer Tidewell")
			c.Tidewell("top")
		}
	}
	for _, name := range []string{"shop", "site"} {
		counted := func() int64 {
			found, err := c.API(c.Live()).Usage(c.Context(), name, usage.Window{}, "")
			if err != nil {
				return -1
			}
			return found.Total.Requests
		}
		var before int64
		c.Eventually("a count", func() bool { before = counted(); return before >= 0 })
		visitAll()
		c.Eventually("three more", func() bool { return counted() == before+3 })
	}
}
