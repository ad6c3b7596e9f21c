package cluster_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/standstill"
	"tidewell/internal/store/group"
)

func TestAMachineThatStoodStillWaitsAsAfterAReboot(t *testing.T) {
	for name, running := range map[string]bool{"with its node running": true, "with its node stopped": false} {
		t.Run(name, func(t *testing.T) {
			nodes, booted := newNodes(t, 3), time.Now()
			var missed [3]atomic.Int64
			for i, n := range nodes {
				n.cfg.Clock = func() (uint64, time.Duration) {
					return uint64(i + 1), time.Hour + time.Since(booted) - time.Duration(missed[i].Load())
				}
			}
			start(nodes...)
			resumed, ahead, behind := nodes[0], nodes[1], nodes[2]
			a := deployOn("shop", nodes...)
			requireOnly(nodes, a)
			ahead.stop()
			behind.stop()
			start(behind)
			resumed.write(a.ID, "a restart alone costs no wait")

			behind.stop()
			missed[0].Store(int64(time.Minute))
			if running {
				_ = behind.tryStart(patience)
				require.Error(t, resumed.lead(a.ID, func(ctx context.Context, g *group.Handle) error { return g.Confirm(ctx) }))
				require.NoError(t, resumed.Context().Err(), "one peer's clock stops no node")
				_ = ahead.tryStart(patience)
				eventually(t, func(c *assert.CollectT) { require.ErrorIs(c, context.Cause(resumed.Context()), standstill.Err) })
				ahead.stop()
				behind.stop()
			}
			resumed.stop()
			start(resumed, behind)
			eventually(t, func(c *assert.CollectT) {
				awaited, _, _ := resumed.Groups.Awaited(t.Context(), directory.GroupID(a.ID))
				require.Equal(c, a.Replicas[1:2], awaited)
			})
			start(ahead)
			resumed.write(a.ID, "after")
		})
	}
}
