package cluster_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/known"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

func TestAZoneThatCrashesAmidAMoveLeavesTheAppItsQuorum(t *testing.T) {
	nodes := newZones(t, "abca")
	mover, handingOver := nodes[0], make(chan struct{})
	begin := sync.OnceFunc(func() { close(handingOver) })
	mover.cfg.Hooks.BeforeLeave = func(ctx context.Context, _ app.ID, _ peer.ID, _ uint64) error {
		begin()
		<-ctx.Done()
		return ctx.Err()
	}
	start(nodes...)
	shop := deployOn("shop", nodes[:3]...)
	nodes[1].write(shop.ID, "before")
	require.NoError(t, mover.Members.SetDraining(true))
	eventually(t, func(c *assert.CollectT) { require.True(c, wait.Closed(handingOver)) })
	nodes[1].write(shop.ID, "amid the move")

	mover.stop()
	nodes[3].stop()
	known.Bug(t, "zone-crash-meets-move", func(t known.T) {
		assert.NoError(t, nodes[1].lead(shop.ID, func(ctx context.Context, g *group.Handle) error { return g.Confirm(ctx) }))
	})
}
