package ops

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestAForkKeepsAPlaceForItsParentsDemotedVoter(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{NodeFlags: []string{"--demote-after=1s"}})
	absent, survivor := c.Nodes[2], c.Nodes[0]
	c.Deploy("shop", harness.NodeApp(t, nil), "--node", survivor.Name)
	c.SQL("shop", "CREATE TABLE notes AS SELECT 'kept' AS v")
	absent.Kill()
	awaitDemotion := func(name string) {
		c.Eventually(name+" has a demoted voter", func() bool {
			return slices.ContainsFunc(c.Others(absent), func(n *dev.Node) bool {
				log, _ := os.ReadFile(n.LogPath())
				return strings.Contains(string(log), `"app":"`+name+`","why":"demote a silent voter"`)
			})
		})
	}
	awaitDemotion("shop")
	c.Tidewell("fork", "shop", "copy")
	awaitDemotion("copy")

	c.Restart(absent)
	c.Eventually("it votes in the fork", func() bool { return slices.Contains(c.Status("copy").Replicas, absent.Name) })
	require.Equal(t, "kept", c.SQL("copy", "SELECT v FROM notes"))
}
