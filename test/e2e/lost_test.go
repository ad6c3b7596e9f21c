package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestNameOfALostAppCanBeFreed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	dir := siteFolder(t, nil)
	c.Deploy("site", dir, "--no-start")
	c.Tidewell("domains", "add", "site", "site.example")
	lost := c.Status("site").ID
	c.Nodes[0].Kill()
	replica := filepath.Join(c.Nodes[0].Dir, "groups", "app-"+string(lost))
	require.DirExists(t, replica)
	require.NoError(t, os.RemoveAll(replica))
	c.Restart(c.Nodes[0])

	c.Tidewell("destroy", "site", "--lost", "--yes")
	c.Deploy("site", dir, "--no-start")
	require.NotEqual(t, lost, c.Status("site").ID)
	require.Equal(t, "[]", c.Tidewell("domains", "list", "site", "--json"))
}

// Replicas that are only cut off would go on serving the domain, whoever was given it next.
func TestAnAppWithADomainIsNotLostUntilItsSilentNodesAreRemoved(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	holder, emptied, silent := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.Deploy("site", siteFolder(t, nil), "--no-start", "--node", holder.Name)
	c.Tidewell("domains", "add", "site", "site.example")
	replica := filepath.Join(emptied.Dir, "groups", "app-"+string(c.Status("site").ID))
	c.Eventually("the replica is made", func() bool {
		_, err := os.Stat(filepath.Join(replica, "log"))
		return err == nil
	})
	silent.Kill()
	emptied.Kill()
	require.NoError(t, os.RemoveAll(replica))
	c.Restart(emptied)

	api := c.API(holder)
	c.Eventually("only the domain stands in the way", func() bool {
		err := api.Abandon(c.Context(), "site")
		require.Error(t, err)
		return strings.Contains(err.Error(), "may still serve its domains on ["+silent.Name+"]")
	})
	c.Tidewell("remove", silent.Name, "--yes")
	c.Tidewell("destroy", "site", "--lost", "--yes")
}
