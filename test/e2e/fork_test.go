package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestFork(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	folder := harness.Folder(t, map[string]string{
		"Procfile":  "web: exec node server.js\nmailer: sleep 600",
		"server.js": `require("http").createServer((_, response) => response.end(process.env.LABEL)).listen(process.env.PORT)`,
	})
	shell := func(name, script string) string { return c.Tidewell("run", name, "--", "sh", "-ec", script) }
	store := func(name, word string) {
		shell(name, `printf `+word+` >>/data/words; psql -qc "CREATE TABLE IF NOT EXISTS t (word text); INSERT INTO t VALUES ('`+word+`')" "$DATABASE_URL"`)
	}
	requireWords := func(name, want string) {
		t.Helper()
		require.Equal(t, want+"\n"+want, shell(name, `psql -XAtc "SELECT string_agg(word, '') FROM t" "$DATABASE_URL"; cat /data/words`), name)
	}
	current := func(name string) app.Release {
		releases, err := c.API(c.Live()).Releases(c.Context(), name)
		require.NoError(t, err)
		return releases[len(releases)-1]
	}
	c.Deploy("shop", folder, "-e", "LABEL=old", "--cron", "0 3 1 1 * /mail")
	store("shop", "a")
	c.Tidewell("mark", "shop", "early")
	c.Tidewell("env", "set", "shop", "LABEL=new")
	store("shop", "b")
	c.Tidewell("redis", "shop", "SET", "job", "1")

	c.Tidewell("fork", "shop", "staging")
	store("shop", "c")
	store("staging", "x")
	requireWords("shop", "abc")
	require.Equal(t, "new", c.GetPatiently(c.Live(), "staging", "/").Body)
	require.Equal(t, "0", c.Tidewell("redis", "staging", "DBSIZE"))
	require.Contains(t, c.Tidewell("status", "staging"), "shop at point")
	require.Contains(t, c.Refused("fork", "shop", "staging"), "already")
	require.Contains(t, c.Refused("fork", "shop", "shop"), "already")
	require.Contains(t, c.Refused("fork", "shop", "typo", "--at", "erly"), "no such point")
	require.NotContains(t, c.Tidewell("ls"), "typo")

	for _, only := range []string{"shop", "mine"} {
		token := c.Tidewell("tokens", "create", "for-"+only, "--app", only)
		api := client.New(c.Live().API, token)
		_, err := api.Fork(c.Context(), "mine", client.ForkRequest{From: "shop", At: "early"})
		api.Close()
		require.ErrorContains(t, err, "does not allow")
	}

	c.Deploy("staging", folder)
	require.Equal(t, app.Activities, c.Status("staging").Off)
	require.Empty(t, c.Status("staging").Workers)
	require.Empty(t, current("staging").Schedules)
	c.Tidewell("turn", "on", "staging", "workers", "schedules")
	require.Len(t, c.Status("staging").Workers, 1)
	require.Len(t, current("staging").Schedules, 1)
	c.Tidewell("turn", "off", "staging", "schedules")
	c.Tidewell("rollback", "staging")
	require.Equal(t, []app.Activity{app.Scheduling, app.CallingOut}, c.Status("staging").Off)

	c.Sleep("shop")
	c.Tidewell("fork", "shop", "past", "--at", "early")
	require.Equal(t, app.Asleep, c.Status("shop").State)
	c.Tidewell("destroy", "shop", "--yes")
	require.Equal(t, "old", c.GetPatiently(c.Live(), "past", "/").Body)
	requireWords("past", "a")

	output, _ := c.Command("fork", "staging", "brief", "--ttl", "1s").Output() // it may go before it has booted
	require.Contains(t, string(output), "is destroyed at")
	c.Eventually("its time is up", func() bool {
		return c.Get(c.Live(), "brief", "/").Status == http.StatusNotFound && !strings.Contains(c.Tidewell("ls"), "brief")
	})
	requireWords("staging", "abx")
	shell("staging", `pg_amcheck "$DATABASE_URL"`)
}
