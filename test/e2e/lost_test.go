package e2e

import (
	"os"
	"path/filepath"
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
