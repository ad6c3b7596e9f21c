package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/client"
	"tidewell/test/harness"
)

func TestCallsThatADrainOvertakesFindTheNewHome(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true, Nodes: 4})
	a := deployTenant(t, c, "tally", c.Nodes[0])
	for _, verb := range [][]string{{"env", "set", a.name, "LABEL=second"}, {"run", a.name, "true"}} {
		home := a.owner()
		arrived := c.Arm(home, "api.at-home", "wait")
		call := c.Command(verb...)
		await := inBackground(func() error { return call.Run() })
		arrived.Await()
		c.Tidewell("drain", home.Name)
		arrived.Release()
		require.NoError(t, await(), verb[0])
		got := a.read(home)
		require.Equal(t, "second", got.Label)
		require.Equal(t, 1, got.Cache, "the cache is kept")
		c.Tidewell("drain", "--undo", home.Name)
		for _, n := range c.Nodes {
			c.Eventually(n.Name+" knows that all are in service", func() bool {
				up, err := c.API(n).Nodes(c.Context(), client.NodeQuery{State: "up"})
				return err == nil && len(up) == len(c.Nodes)
			})
		}
	}
}
