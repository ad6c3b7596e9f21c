package ops

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestOrdersThatWereConfirmedJustBeforeALossOutlastTheRestore(t *testing.T) {
	t.Parallel()
	lost, archive := startArchiving(t, harness.Options{Nodes: 1})
	lost.Deploy("blog", siteFolder(t), "--history", "none")
	revoked, kept := lost.Tidewell("tokens", "create", "leaked", "--app", "shop"), lost.Tidewell("tokens", "create", "kept", "--app", "shop")
	appless := signUp(lost, "acme")
	awaitArchived(lost, "shop")
	awaitArchived(lost, "blog")
	lost.Nodes[0].Stop(lost.Context()) // which saves the roster
	rosters, err := filepath.Glob(filepath.Join(archive, "*", "roster"))
	require.NoError(t, err)
	earlier, err := os.ReadFile(rosters[0])
	require.NoError(t, err)
	lost.Restart(lost.Nodes[0])
	lost.Tidewell("tokens", "revoke", "leaked")
	lost.Tidewell("suspend", "blog")
	lost.Tidewell("suspend", "--account", "acme")
	lost.Nodes[0].Kill()
	require.NoError(t, os.WriteFile(rosters[0], earlier, 0o600))

	c := harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--archive-key-file", keyFile(t, "right")}})
	require.Contains(t, c.Tidewell("restore-cluster", "--from", archive), "leaked stays revoked")
	require.Contains(t, c.As(revoked).Refused("status", "shop"), "revoked")
	c.As(kept).Tidewell("status", "shop")
	require.Contains(t, c.As(appless.Token).Refused("deploy", "more", siteFolder(t)), "the account acme is suspended")
	requireSuspended(t, c, "blog")
}

func TestASuspendedAccountsAppServesNothingWhileItIsRecovered(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true})
	signUp(c, "acme").Deploy("blog", siteFolder(t))
	n, earlier := c.Nodes[0], harness.TempDir(t)
	replica := filepath.Join(n.Dir, "groups", string(directory.GroupID(c.Status("blog").ID)))
	c.Sleep("blog")
	copyWhileStopped(t, c, replica, earlier)
	c.Tidewell("suspend", "--account", "acme")
	listed, err := c.API(n).Nodes(c.Context(), client.NodeQuery{})
	require.NoError(t, err)
	n.Stop(c.Context())
	for _, lost := range listed {
		if lost.Name != n.Name {
			c.Node(lost.Name).Kill()
			n.Argv = append(n.Argv, "--remove", lost.ID)
		}
	}
	require.NoError(t, errors.Join(os.RemoveAll(replica), os.CopyFS(replica, os.DirFS(earlier))))
	c.Restart(n)

	trap, recovery := c.Arm(n, "recover.salvaged", "wait"), c.Command("recover", "--all", "--yes")
	require.NoError(t, recovery.Start())
	trap.Await()
	requireSuspended(t, c, "blog")
	trap.Release()
	require.NoError(t, recovery.Wait())
	c.Tidewell("resume", "--account", "acme")
	require.Equal(t, http.StatusOK, c.GetPatiently(n, "blog", "/").Status)
}

func TestAnAccountsBillOutlastsItsCluster(t *testing.T) {
	t.Parallel()
	lost, archive := startArchiving(t, harness.Options{Nodes: 1})
	admin := signUp(lost, "acme")
	for _, name := range []string{"gone", "blog"} {
		admin.Deploy(name, siteFolder(t))
		visitThroughAll(t, lost, name)
	}
	admin.Tidewell("destroy", "gone", "--yes")
	awaitArchived(lost, "blog")
	lost.Nodes[0].Stop(lost.Context())
	require.NoError(t, os.RemoveAll(filepath.Join(lineageIn(t, archive), "bills")))
	lost.Restart(lost.Nodes[0])
	lost.Eventually("the bill is archived", func() bool {
		bills, _ := filepath.Glob(filepath.Join(archive, "*", "bills", "acme*"))
		return len(bills) == 1
	})
	lost.Nodes[0].Kill()

	next := harness.TempDir(t)
	c := harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--archive", next, "--archive-key-file", keyFile(t, "right")}})
	for visits := range 2 {
		c.Tidewell("restore-cluster", "--from", archive)
		require.EqualValues(t, 2+visits, billOf(c, "acme").Total.Requests)
		require.DirExists(t, filepath.Join(lineageIn(t, next), "bills"), "the next restore would lack it")
		visitThroughAll(t, c, "blog")
	}
}

func lineageIn(t *testing.T, archive string) string {
	lineages, err := filepath.Glob(filepath.Join(archive, "*"))
	require.NoError(t, err)
	require.Len(t, lineages, 1)
	return lineages[0]
}
