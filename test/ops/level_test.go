package ops

import (
	"net/http"
	"slices"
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

	drained := c.Nodes[2]
	awaitListed := func(what string, is func(client.Node) bool) {
		c.Eventually(what, func() bool {
			nodes, _ := c.API(drained).Nodes(c.Context(), client.NodeQuery{Paging: client.Paging{Prefix: old.Name}})
			return len(nodes) == 1 && is(nodes[0])
		})
	}
	awaitListed("the old node takes replicas", func(n client.Node) bool { return n.State == "up" })
	said, err := c.Command("drain", drained.Name).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "upgrade "+old.Name)
	require.Contains(t, c.Status("hello").Replicas, drained.Name)

	upgrade(old)
	awaitListed("it is upgraded", func(n client.Node) bool { return n.State == "up" && n.Level == int(format.Current) })
	c.Tidewell("drain", drained.Name)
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
