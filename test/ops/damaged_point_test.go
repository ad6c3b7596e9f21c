package ops

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// damagePoint spoils a block on the home that only the mark "spoilt" has.
func damagePoint(t *testing.T, c *harness.Cluster) (home *dev.Node) {
	c.Deploy("hello", harness.NodeApp(t, nil))
	for _, label := range []string{"spoilt", "sound"} {
		c.Tidewell("run", "hello", "--", "sh", "-c", "echo "+label+"-$((1+1)) > /data/file; sync")
		c.Tidewell("mark", "hello", label)
	}
	c.Sleep("hello")
	home = c.Owner("hello")
	c.Eventually("the block is spoilt", func() bool {
		paths, _ := filepath.Glob(filepath.Join(home.Dir, "groups", "app-hello.*", "machine", "app", "blocks.*"))
		content, _ := os.ReadFile(paths[0])
		file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte("?"), int64(bytes.Index(content, []byte("spoilt-2"))))
		return err == nil
	})
	return home
}

func requireOnlyThatPointIsLost(t *testing.T, c *harness.Cluster, home *dev.Node) {
	c.Eventually("there is a second copy", func() bool {
		status, _ := c.API(home).Status(c.Context(), "hello")
		return len(status.Replicas) == 2
	})
	c.GetPatiently(home, "hello", "/")
	require.Contains(t, c.Tidewell("run", "hello", "--", "cat", "/data/file"), "sound-2")
	history := c.Tidewell("history", "hello")
	require.Contains(t, history, "sound")
	require.NotContains(t, history, "spoilt")
}

func TestRecoveryGoesOnWithoutADamagedPoint(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	home := damagePoint(t, c)
	lost := c.Others(home)
	for _, n := range lost {
		n.Kill()
	}
	c.Eventually("both are removed", func() bool { return c.Command("remove", lost[0].Name, lost[1].Name, "--yes").Run() == nil })
	_, err := c.AddNode(c.Context())
	require.NoError(t, err)
	c.Tidewell("recover", "--all", "--yes")
	requireOnlyThatPointIsLost(t, c, home)
}

func TestALoneReplicaIsCopiedWithoutADamagedPoint(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	home := damagePoint(t, c)
	_, err := c.AddNode(c.Context())
	require.NoError(t, err)
	requireOnlyThatPointIsLost(t, c, home)
}

func TestALoneReplicaIsCopiedWithoutADamagedOldRelease(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	c.Deploy("hello", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	old := inRelease(t, c.Nodes[0], "archive.tar.zst")
	c.Deploy("hello", testApp(t), "--no-start")
	require.NoError(t, os.WriteFile(old, []byte("spoilt"), 0o600))
	_, err := c.AddNode(c.Context())
	require.NoError(t, err)
	c.Eventually("there is a second copy", func() bool { return len(c.Status("hello").Replicas) == 2 })
}
