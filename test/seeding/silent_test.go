//go:build long

package seeding

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
	"tidewell/test/harness"
)

// Two nodes that share a stack are destroyed while all stacks are seeding.
func TestOnlyStacksThatLostTwoReplicasAreSilent(t *testing.T) {
	c, ctx := harness.Start(t, harness.Options{Nodes: 8}), t.Context()
	stacks, placement := deploy(t, c, 20), map[*stack][]*dev.Node{}
	for _, s := range stacks {
		for _, name := range c.Status(s.name).Replicas {
			placement[s] = append(placement[s], c.Node(name))
		}
	}
	lost := placement[stacks[0]][:2]
	survivors := func(nodes []*dev.Node) []*dev.Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(n *dev.Node) bool { return slices.Contains(lost, n) })
	}
	entry := survivors(c.Nodes)[0]
	require.NoError(t, each(stacks, atOnce, func(s *stack) error {
		err := s.add(ctx, entry)
		for i := 0; i < len(placement[s]) && err == nil; i++ {
			err = s.auditBlocksOf(ctx, c, placement[s][i])
		}
		return err
	}))

	struck := make(chan struct{})
	time.AfterFunc(500*time.Millisecond, func() {
		defer close(struck)
		for _, n := range lost {
			n.Kill()
		}
	})
	require.NoError(t, each(stacks, len(stacks), func(s *stack) error {
		for !wait.Closed(struck) {
			_ = s.send(ctx, entry) // the record says which were acknowledged
		}
		return nil
	}))
	var silent []*stack
	for _, s := range stacks {
		if len(survivors(placement[s])) == 1 {
			silent = append(silent, s)
			require.ErrorContains(t, s.send(ctx, entry), "503", s.name)
		} else {
			require.NoError(t, s.add(ctx, entry), "%s has its quorum", s.name)
		}
	}

	c.Eventually("both are down", func() bool {
		down, err := c.API(entry).Nodes(ctx, client.NodeQuery{State: "down"})
		return err == nil && len(down) == len(lost)
	})
	for _, n := range lost {
		c.Tidewell("remove", n.Name, "--yes")
	}
	t.Log(c.Tidewell("recover", "--all", "--yes"))
	for _, s := range stacks {
		wanted := s.acknowledged
		if slices.Contains(silent, s) { // recover warns that the last writes may be missing
			wanted = wanted[:1] // its survivor is known to have had this one
			t.Logf("%s was silent; the audit of all its %d batches finds: %v", s.name, len(s.acknowledged), s.audit(ctx, entry, s.acknowledged))
		}
		require.NoError(t, s.audit(ctx, entry, wanted), s.name)
		require.NoError(t, s.add(ctx, entry), s.name)
	}
	sent, acknowledged := countBatches(stacks)
	t.Logf("%d of %d stacks were silent; %d batches sent, %d acknowledged", len(silent), len(stacks), sent, acknowledged)
}
