package ops

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/test/harness"
)

// The node that is asked has the directory's word, and none from a replica.
func TestATokenChangesNoDomainOfAnAppWhoseReplicasAreSilent(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	c.Deploy("blog", siteFolder(t))
	holder := c.As(c.Tidewell("tokens", "create", "ci", "--app", "blog"))
	holder.Tidewell("domains", "add", "blog", "early.example")
	c.Tidewell("suspend", "blog")
	n := c.Nodes[0]
	replica, kept := filepath.Join(n.Dir, "groups", string(directory.GroupID(c.Status("blog").ID))), harness.TempDir(t)+"/replica"
	n.Stop(c.Context())
	require.NoError(t, os.Rename(replica, kept))
	c.Restart(n)
	holder.Refused("domains", "add", "blog", "late.example")
	require.Equal(t, "HOST\nearly.example", c.Tidewell("domains", "list", "blog"))
}
