package faults

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestCallsThatADrainOvertakesFindTheNewHome(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true, Nodes: 4})
	a := deployTenant(t, c, "tally", c.Nodes[0])
	for _, verb := range [][]string{{"deploy"}, {"run", a.name, "true"}} {
		home := a.owner()
		arrived := c.Arm(home, "api.at-home", "wait")
		call := c.Command(verb...).Run
		if api := c.API(c.Live()); verb[0] == "deploy" { // env set would be caught earlier, as it reads the releases
			call = func() error {
				_, err := api.Deploy(c.Context(), a.name, client.Change{SetEnv: map[string]string{"LABEL": "second"}}, nil)
				return err
			}
		}
		await := inBackground(call)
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

func TestATunnelThatAMoveOvertakesFindsTheNewHome(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home, other := c.Nodes[0], c.Nodes[1]
	a := deployTenant(t, c, "tally", home)
	arrived, api, opened := c.Arm(home, "api.at-home", "wait"), c.API(home), make(chan error, 1)
	go func() {
		cache, err := api.Dial(c.Context(), a.name, app.Cache)
		if err == nil {
			err = errors.Join(askRedis(cache), cache.Close())
		}
		opened <- err
	}()
	arrived.Await()

	claiming := c.Arm(other, "wake.claiming", "wait")
	moved := a.beginMove(other)
	claiming.Await()
	arrived.Release()
	assert.Never(t, func() bool { return len(opened) > 0 }, 300*time.Millisecond, 10*time.Millisecond, "it ended while the stack had no home")
	claiming.Release()
	require.NoError(t, <-opened)
	require.NoError(t, moved())
	require.Equal(t, 1, a.read(home).Cache, "the cache is kept")
}
