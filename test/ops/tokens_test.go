package ops

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestLimitedTokensAndMetrics(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	as := func(token string, n *dev.Node, args ...string) (string, error) {
		cmd := c.Command(args...)
		cmd.Env = append(cmd.Env, "TIDEWELL_TOKEN="+token, "TIDEWELL_API="+n.API)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	folder := harness.NodeApp(t, nil)
	c.Deploy("other", folder)
	ci := c.Tidewell("tokens", "create", "ci", "--app", "hello")
	scraper := c.Tidewell("tokens", "create", "scraper", "--metrics")
	require.Contains(t, c.Refused("tokens", "create", "ci", "--app", "other"), "exists")
	require.Contains(t, c.Refused("tokens", "create", "idle"), "--app")
	require.Regexp(t, `(?s)ci +hello.*scraper`, c.Tidewell("tokens", "list"))
	require.NotContains(t, c.Tidewell("tokens", "list", "--json"), ci)

	for _, allowed := range [][]string{{"deploy", "hello", folder}, {"psql", "hello", "-c", "select 1"}, {"sleep", "hello"}} {
		out, err := as(ci, c.Nodes[1], allowed...)
		require.NoError(t, err, out)
	}
	for _, denied := range [][]string{
		{"status", "other"}, {"deploy", "other", folder}, {"psql", "other", "-c", "select 1"}, {"destroy", "other", "--yes"},
		{"ls"}, {"drain", "node0"}, {"tokens", "create", "more", "--app", "other"},
	} {
		out, err := as(ci, c.Nodes[1], denied...)
		require.Error(t, err, denied)
		require.Contains(t, out, "does not allow")
	}
	out, _ := as("ci.GUESSED", c.Nodes[1], "status", "hello")
	require.Contains(t, out, "wrong or revoked")

	owner := c.Owner("hello")
	count(t, c, owner)
	scrape := func(token string) (int, string) {
		request, _ := http.NewRequestWithContext(c.Context(), http.MethodGet, "http://"+owner.API+"/metrics", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := harness.HTTP.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(body)
	}
	for _, line := range []string{
		`tidewell_requests_total{outcome="forwarded"} 1`, `tidewell_request_wait_seconds_count{wake="image"} 1`,
		`tidewell_part_starts_total{origin="image",part="db"} 1`, "tidewell_replicas 2", "tidewell_nodes 3",
	} {
		c.Eventually(line, func() bool { _, body := scrape(scraper); return strings.Contains(body, line) })
	}
	status, _ := scrape(ci)
	require.Equal(t, http.StatusForbidden, status)
	status, _ = scrape("")
	require.Equal(t, http.StatusUnauthorized, status)

	c.Tidewell("tokens", "revoke", "ci")
	for _, n := range c.Nodes {
		out, _ := as(ci, n, "status", "hello")
		require.Contains(t, out, "wrong or revoked")
	}
}
