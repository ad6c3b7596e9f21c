package ops

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/stack"
	"tidewell/test/harness"
)

func requireSuspended(t *testing.T, c *harness.Cluster, name string, paths ...string) {
	t.Helper()
	for _, n := range c.Nodes {
		for _, path := range append(paths, "/") {
			if n.Running() {
				c.Eventually(name+" is refused as suspended", func() bool {
					reply := c.Get(n, name, path)
					require.Equal(t, http.StatusServiceUnavailable, reply.Status, reply.Body)
					return reply.Header.Get("Retry-After") == "60"
				})
			}
		}
	}
}

func TestASuspendedAppKeepsItsImagesAndOnlyTheOperatorResumesIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	admin, folder := signUp(c, "acme"), harness.NodeApp(t, nil)
	admin.Deploy("hello", folder)
	admin.Deploy("pages", siteFolder(t))
	c.Tidewell("domains", "add", "hello", "hello.example")
	admin.Tidewell("mark", "hello", "before")
	before, _ := count(t, c, c.Live())
	require.Equal(t, "hello", c.Get(c.Live(), "pages", "/").Body)

	c.Tidewell("suspend", "hello")
	id := c.Status("hello").ID
	require.Empty(t, harness.Processes(id))
	requireSuspended(t, c, "hello", stack.MonitorPath)
	requireSuspended(t, c, "hello.example")
	require.Regexp(t, `hello .* suspended`, admin.Tidewell("ls"))
	for _, denied := range [][]string{
		{"deploy", "hello", folder}, {"restart", "hello"}, {"rewind", "hello", "--to", "before", "--yes"}, {"psql", "hello", "-c", "select 1"}, {"run", "hello", "true"},
		{"fork", "hello", "copy"}, {"fork", "hello", "copy", "--at", "before"}, {"destroy", "hello", "--yes"}, {"domains", "remove", "hello", "hello.example"},
		{"backup", "hello", harness.TempDir(t) + "/saved"},
	} {
		require.Contains(t, admin.Refused(denied...), "only the operator can resume it", denied)
	}
	require.Contains(t, admin.Refused("resume", "hello"), "only the cluster's own token")
	require.Contains(t, c.Refused("psql", "hello", "-c", "select 1"), "suspended")
	require.Contains(t, c.Refused("restart", "hello"), "suspended")

	c.Tidewell("suspend", "--account", "acme")
	requireSuspended(t, c, "pages")
	require.Contains(t, admin.Refused("deploy", "more", siteFolder(t)), "the account acme is suspended")
	require.Contains(t, c.Refused("resume", "pages"), "stays suspended with its account")
	c.Tidewell("resume", "--account", "acme")
	for _, n := range c.Nodes {
		require.Equal(t, "hello", c.Get(n, "pages", "/").Body)
	}

	c.Tidewell("move", "hello", c.Others(c.Owner("hello"))[0].Name)
	home := c.Owner("hello")
	c.Tidewell("prepare-reboot", home.Name)
	home.Kill()
	requireSuspended(t, c, "hello")
	c.Restart(home)
	requireSuspended(t, c, "hello")
	require.Empty(t, harness.Processes(id))
	require.Equal(t, app.Asleep, c.Status("hello").State)

	c.Tidewell("resume", "hello")
	after, wake := count(t, c, c.Others(home)[0])
	require.Equal(t, "image", wake)
	require.Equal(t, counters{before.Memory + 1, before.Cache + 1, before.Database + 1}, after)
}

func TestASuspensionOutlastsAKillBeforeTheSleepAndTheLossOfTheCluster(t *testing.T) {
	t.Parallel()
	lost, archive := startArchiving(t, harness.Options{Faults: true})
	signUp(lost, "acme").Deploy("blog", siteFolder(t))
	lost.Tidewell("suspend", "--account", "acme")
	home := lost.Owner("shop")
	trap := lost.Arm(home, "suspend.committed", "kill")
	lost.Refused("suspend", "shop")
	require.True(t, trap.Fired())
	trap.Release()
	lost.Eventually("the home is gone", func() bool { return !home.Running() })
	requireSuspended(t, lost, "shop")
	lost.Restart(home)
	lost.Eventually("a repeat ends it", func() bool { return lost.Command("suspend", "shop").Run() == nil })
	awaitArchived(lost, "shop")
	awaitArchived(lost, "blog")
	lost.Stop(lost.Context()) // which saves the roster

	c := harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--archive-key-file", keyFile(t, "right")}})
	c.Tidewell("restore-cluster", "--from", archive)
	requireSuspended(t, c, "shop")
	requireSuspended(t, c, "blog")
	c.Tidewell("resume", "--account", "acme")
	c.Tidewell("resume", "shop")
	for _, name := range []string{"blog", "shop"} {
		require.Equal(t, http.StatusOK, c.GetPatiently(c.Live(), name, "/").Status)
	}
}
