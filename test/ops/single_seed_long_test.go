//go:build long

package ops

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestTheAppsOfASecondClusterCanBeOpened(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	seed := c.Nodes[0]
	namingOnlyItself := seed.Argv
	c.Deploy("hello", harness.NodeApp(t, nil), "--no-start")
	for range 2 {
		_, err := c.AddNode(c.Context())
		require.NoError(t, err)
	}
	c.Eventually("the directory has spread", func() bool {
		shards, _ := filepath.Glob(filepath.Join(filepath.Dir(seed.Dir), "*", "groups", "dir-*[0-9]"))
		return len(shards) == 3*directory.Shards && len(c.Status("hello").Replicas) == 3
	})
	for _, n := range c.Nodes {
		n.Kill()
	}
	require.NoError(t, os.RemoveAll(seed.Dir))
	seed.Argv = namingOnlyItself
	require.NoError(t, member.OrderFounding(seed.Dir)) // by mistake
	c.Restart(seed)

	c.Deploy("hello", harness.NodeApp(t, nil))
	c.SQL("hello", "create table strays as select 'kept' as word")
	for _, n := range c.Others(seed) {
		require.NoError(t, n.Start())
	}
	c.Eventually("it yields", func() bool { return !seed.Running() })
	c.Restart(seed)
	var forks []client.Fork
	c.Eventually("its app is reported", func() bool {
		forks, _ = c.API(c.Nodes[1]).Forks(c.Context(), false)
		return len(forks) == 1
	})
	c.Tidewell("forks", "open", forks[0].ID, "stray", "--yes")
	require.Equal(t, "kept", c.SQL("stray", "select word from strays"))
}
