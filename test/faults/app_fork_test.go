package faults

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
)

// forked returns the tenant of a fork that was made after a's last write. Each must find the other's next writes missing.
func (a *tenant) forked(name string) *tenant {
	fork := newTenant(a.t, a.Cluster, name)
	fork.writes = slices.Clone(a.writes)
	a.write(a.Live())
	fork.skipWritesOf(a)
	fork.write(a.Live())
	a.skipWritesOf(fork)
	return fork
}

func (a *tenant) skipWritesOf(other *tenant) {
	a.writes = append(a.writes, slices.Repeat([]outcome{refused}, len(other.writes)-len(a.writes))...)
}

func TestAFaultInAForkLeavesAllOfItOrNothing(t *testing.T) {
	t.Parallel()
	for step, action := range map[string]string{"fork.lent": "stop", "fork.applied.app": "kill"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			home := c.Nodes[0]
			parent := deployTenant(t, c, "tally", home)
			trap, api, ctx := c.Arm(home, step, action), c.API(home), c.Context()
			result := inBackground(func() error {
				_, err := api.Fork(ctx, "copy", client.ForkRequest{From: parent.name})
				return err
			})
			trap.Await()
			c.Eventually("the home is out", func() bool { return c.Live() != home })
			if action == "stop" {
				c.Eventually("it is made without that node", func() bool {
					return c.Command("fork", parent.name, "copy").Run() == nil || c.Status("copy").Version == 1
				})
			}
			fork := parent.forked("copy")
			if home.Signal(syscall.SIGCONT); action == "kill" {
				c.Restart(home)
			}
			require.Error(t, result())
			parent.read(home)
			fork.readBlocksOf(home)
		})
	}
}

func TestAReplicaThatMissedAForkGetsItThoughTheParentIsGone(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	parent, late := deployTenant(t, c, "tally", c.Nodes[0]), c.Nodes[2]
	c.Arm(late, "fork.lending", "kill")
	c.Tidewell("fork", parent.name, "copy")
	fork := parent.forked("copy")
	c.Tidewell("destroy", parent.name, "--yes")
	c.Restart(late)
	fork.readBlocksOf(late)
}

func (a *tenant) readBlocksOf(n *dev.Node) {
	a.Eventually("its replica is whole", func() bool { return a.Command("move", a.name, n.Name).Run() == nil })
	a.read(n)
	a.killPart(n, app.DB) // or it would answer from its buffers
	a.read(n)
	require.Equal(a.t, n, a.owner())
}
