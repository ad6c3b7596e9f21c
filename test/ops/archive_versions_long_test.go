//go:build long

package ops

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestARestoreFromTheArchiveMayBeginOnANodeWithoutItsVersion(t *testing.T) {
	t.Parallel()
	c, _ := startArchiving(t, harness.Options{})
	c.SQL("shop", "CREATE TABLE notes AS SELECT 'kept' AS note")
	c.Sleep("shop")
	awaitArchived(c, "shop")
	for _, node := range c.Nodes[1:] {
		node.Stop(c.Context())
		node.Argv = append(node.Argv, "--postgres-bin", laterPostgres(t))
		node.Argv = append([]string{"unshare", "--mount", "sh", "-c", `mount -t tmpfs none /usr/lib/postgresql && exec "$@"`, "-"}, node.Argv...)
		c.Restart(node)
	}
	for _, name := range []string{"a", "b", "c"} { // each begins on any of the nodes
		c.Tidewell("restore-cluster", "--app", "shop", "--as", name)
		require.Equal(t, "kept", c.SQL(name, "SELECT note FROM notes"))
	}
}
