package cluster_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/format"
	"tidewell/internal/peer"
)

// Beside an earlier release the first drain stands still with four voters, so the second node takes itself for the surplus.
func TestASecondDrainHandsOverToANodeThatStays(t *testing.T) {
	nodes := newNodes(t, 5)
	asked := make(chan [2]peer.ID, 1000)
	for _, n := range nodes {
		n.cfg.Level = format.Seven
		n.cfg.Hooks.Movable = func(app.ID) bool { return false }
		n.cfg.Hooks.Leave = func(_ context.Context, _ app.ID, successor peer.ID, _ uint64, _ func() error) error {
			asked <- [2]peer.ID{n.id(), successor}
			return errors.New("it stays")
		}
	}
	start(nodes...)
	slices.SortFunc(nodes, func(a, b *node) int { return cmp.Compare(a.id(), b.id()) })
	first, second := nodes[0], nodes[1]
	deployOn("shop", nodes[:3]...)
	for _, n := range []*node{first, second} {
		eventually(t, func(c *assert.CollectT) {
			self, _ := n.Members.Get(first.id())
			require.Equal(c, n == second, self.Draining)
		})
		require.NoError(t, n.Members.SetDraining(true))
		for hand := [2]peer.ID{}; hand[0] != n.id(); {
			hand = <-asked
			require.NotEqual(t, first.id(), hand[1])
		}
	}
}
