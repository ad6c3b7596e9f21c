package ops

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/format"
	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestAStacksLevelRisesOnlyOnceAllItsReplicasKnowIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "193cba1")})
	c.Deploy("hello", harness.NodeApp(t, nil))
	visits := 0
	// While a node is stopped, the other two must both apply every record.
	visitAndUpgrade := func(n *dev.Node) format.Level {
		visit := func() {
			reply := c.GetPatiently(c.Live(), "hello", "/")
			require.Equal(t, http.StatusOK, reply.Status)
			var got counters
			reply.JSON(t, &got)
			visits++
			require.Equal(t, visits, got.Database)
		}
		visit()
		n.Stop(c.Context())
		visit()
		status, err := c.API(c.Live()).Status(c.Context(), "hello")
		require.NoError(t, err)
		n.Argv[0] = harness.Binary(t, false)
		c.Restart(n)
		return format.Level(status.Level)
	}
	for _, n := range []int{0, 1, 0, 1, 2} {
		require.LessOrEqual(t, visitAndUpgrade(c.Nodes[n]), format.Oldest)
	}
	for _, n := range c.Nodes {
		c.Eventually("every node to announce its level", func() bool {
			nodes, err := c.API(n).Nodes(c.Context(), client.NodeQuery{})
			return err == nil && !slices.ContainsFunc(nodes, func(n client.Node) bool { return n.Level != int(format.Current) })
		})
	}
	require.Equal(t, format.Current, visitAndUpgrade(c.Owner("hello")))
}

func TestADrainNamesTheNodeThatIsTooOldAndEndsOnceItIsUpgraded(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "193cba1"), Nodes: 4})
	upgrade := func(n *dev.Node) {
		n.Stop(c.Context())
		n.Argv[0] = harness.Binary(t, false)
		c.Restart(n)
	}
	old := c.Nodes[3]
	c.Tidewell("drain", old.Name)
	for _, n := range c.Others(old) {
		upgrade(n)
	}
	c.Binary = harness.Binary(t, false)
	c.Deploy("hello", harness.NodeApp(t, nil), "--no-start", "--overlap")
	c.Tidewell("drain", old.Name, "--undo")

	progress, err := os.Create(filepath.Join(c.Dir, "progress"))
	require.NoError(t, err)
	defer progress.Close()
	drain := c.Command("drain", c.Nodes[2].Name)
	drain.Stderr = progress
	require.NoError(t, drain.Start())
	c.Eventually("the drain to say why it waits", func() bool {
		said, _ := os.ReadFile(progress.Name())
		return strings.Contains(string(said), "upgrade "+old.Name)
	})
	upgrade(old)
	require.NoError(t, drain.Wait())
	require.Contains(t, c.Status("hello").Replicas, old.Name)
}

func TestARollingUpgradeAcrossTheFirstLevelLosesNoRequestAndNoImage(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "193cba1")})
	rollOver(t, c, func(got counters, want int) bool { return got == counters{want, want, want} })
}

func TestARollingUpgradeFromNodesThatKnowOnlyBuildsLosesNoImage(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "53947997")})
	rollOver(t, c, func(got counters, want int) bool { return got == counters{want, want, want} })
}

func TestAnAppHasOneHomeOnNodesOfBothLevels(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "193cba1")})
	upgraded := c.Nodes[0]
	c.Deploy("early", harness.NodeApp(t, nil), "--no-start", "--node", upgraded.Name)
	upgraded.Kill()
	upgraded.Argv[0] = harness.Binary(t, false)
	c.Restart(upgraded)
	c.Deploy("late", harness.NodeApp(t, nil), "--no-start", "--node", upgraded.Name)
	requireHomes := func() {
		for name, home := range map[string]string{"early": "/tmp", "late": "/data"} {
			require.Contains(t, "\n"+c.Tidewell("run", name, "--", "env"), "\nHOME="+home+"\n", name)
		}
	}
	requireHomes()
	upgraded.Stop(c.Context())
	requireHomes()
}
