package compat

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

// race asks for one sleep after another while visits come at random moments. So
// sleeps are cancelled at every step, and freezes catch the program still tidying
// up after a request: children exiting, descriptors on their way to a worker.
func race(t *testing.T, c *harness.Cluster, p program, wakes int) {
	defer showLogsOnFailure(t, c, p.name)
	visit, api := p.deploy(t, c, p.name), c.API(c.Live())
	ctx, stop := context.WithCancel(t.Context())
	var sleeper sync.WaitGroup
	defer sleeper.Wait()
	defer stop()
	sleeper.Go(func() {
		for ctx.Err() == nil {
			_ = api.Sleep(ctx, p.name) // a visit may cancel it
			time.Sleep(time.Millisecond)
		}
	})
	// The gaps grow until a sleep fits in, however slow the machine.
	visits, woken, longestGap := 0, 0, time.Millisecond
	for ; woken < wakes; visits++ {
		time.Sleep(rand.N(longestGap))
		longestGap += longestGap / 4
		require.Less(t, longestGap, harness.Patience, "it never sleeps")
		visit(func(method, path, body string, header ...string) harness.Reply {
			reply := request(t, c, visits, p.name, method, path, body, header...)
			require.Less(t, reply.Status, 400, reply.Body)
			if reply.Wake() == "cold" {
				t.Fatalf("cold start: %+v", c.Status(p.name).Details)
			} else if reply.Wake() != "" {
				woken, longestGap = woken+1, max(longestGap/8, time.Millisecond)
			}
			return reply
		})
	}
	require.Empty(t, c.Status(p.name).Details[app.Web].Note)
	t.Logf("%d visits and %d wakes", visits, woken)
}

func TestVisitsRaceSleeps(t *testing.T) {
	t.Parallel()
	bothWays(t, 3, func(t *testing.T, c *harness.Cluster) { race(t, c, node, 3) })
}
