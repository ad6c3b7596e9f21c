package ops

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/test/harness"
)

func TestTheOperatorsForkOfASuspendedAppIsNotTheCustomers(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	admin := signUp(c, "acme")
	admin.Deploy("shop", serverFolder(t))
	admin.SQL("shop", "CREATE TABLE notes AS SELECT 'kept' AS v")
	for name, order := range map[string]string{"alone": "shop", "with-account": "--account=acme"} {
		c.Tidewell("suspend", order)
		c.Tidewell("fork", "shop", name)
		require.Equal(t, "kept", c.SQL(name, "SELECT v FROM notes"))
		require.Contains(t, admin.Refused("status", name), "another owner")
		requireSuspended(t, c, "shop")
		c.Tidewell("resume", order)
	}
	c.Tidewell("fork", "shop", "resumed")
	require.Equal(t, []string{"resumed", "shop"}, listedApps(t, admin))
}

func TestARosterFromBeforeASuspensionResumesNoApp(t *testing.T) {
	t.Parallel()
	lost, archive := startArchiving(t, harness.Options{Nodes: 1})
	signUp(lost, "acme").Deploy("blog", siteFolder(t))
	lost.Nodes[0].Stop(lost.Context()) // which saves the roster
	rosters, err := filepath.Glob(filepath.Join(archive, "*", "roster"))
	require.NoError(t, err)
	require.Len(t, rosters, 1)
	earlier, err := os.ReadFile(rosters[0])
	require.NoError(t, err)
	lost.Restart(lost.Nodes[0])
	lost.Tidewell("suspend", "--account", "acme")
	awaitArchived(lost, "blog")
	lost.Nodes[0].Stop(lost.Context())
	require.NoError(t, os.WriteFile(rosters[0], earlier, 0o600))

	c := harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--archive-key-file", keyFile(t, "right")}})
	c.Tidewell("restore-cluster", "--from", archive)
	require.Regexp(t, `acme +suspended`, c.Tidewell("accounts", "list"))
	requireSuspended(t, c, "blog")
	c.Tidewell("resume", "--account", "acme")
	require.Equal(t, http.StatusOK, c.GetPatiently(c.Live(), "blog", "/").Status)
}

func TestAnAppThatIsRecoveredFromBeforeItsAccountsSuspensionIsSuspended(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	signUp(c, "acme").Deploy("blog", siteFolder(t))
	n, earlier := c.Nodes[0], harness.TempDir(t)
	replica := filepath.Join(n.Dir, "groups", string(directory.GroupID(c.Status("blog").ID)))
	copyWhileStopped(t, c, replica, earlier)
	c.Tidewell("suspend", "--account", "acme")
	copyWhileStopped(t, c, earlier, replica)

	c.Tidewell("recover", "--all", "--yes")
	requireSuspended(t, c, "blog")
	c.Tidewell("resume", "--account", "acme")
	require.Equal(t, http.StatusOK, c.GetPatiently(n, "blog", "/").Status)
}

func TestASuspendedAccountThatWasLostComesBackSuspended(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	n, earlier := c.Nodes[0], harness.TempDir(t)
	signUp(c, "other").Deploy("wiki", siteFolder(t))
	shard := filepath.Join(n.Dir, "groups", string(directory.ShardOfKey("account/acme").Group()))
	copyWhileStopped(t, c, shard, earlier)
	signUp(c, "acme").Deploy("blog", siteFolder(t))
	c.Tidewell("suspend", "--account", "acme")
	copyWhileStopped(t, c, earlier, shard)

	c.Tidewell("recover", "--all", "--yes")
	require.Regexp(t, `acme +suspended.*\nother +active`, c.Tidewell("accounts", "list"))
	requireSuspended(t, c, "blog")
}

// copyWhileStopped replaces a folder of a lone node, or keeps one.
func copyWhileStopped(t *testing.T, c *harness.Cluster, from, to string) {
	c.Nodes[0].Stop(c.Context())
	require.NoError(t, os.RemoveAll(to))
	require.NoError(t, os.CopyFS(to, os.DirFS(from)))
	c.Restart(c.Nodes[0])
}

func TestAnEarlierPointOfASuspendedAppComesBackSuspended(t *testing.T) {
	t.Parallel()
	c, _ := startArchiving(t, harness.Options{Nodes: 1})
	archiveWord(c, "monday")
	monday := c.Status("shop").Archive.Point
	c.Tidewell("suspend", "shop")
	c.Eventually("the suspension is archived", func() bool { return c.Status("shop").Archive.Point > monday })
	c.Tidewell("restore-cluster", "--app", "shop", "--as", "earlier", "--point", fmt.Sprint(monday))
	requireSuspended(t, c, "earlier")
}
