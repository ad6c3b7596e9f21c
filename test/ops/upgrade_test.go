package ops

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// Memory, cache and database count in step only if no request was lost or repeated, and no part ever booted.
func TestRollingRestartLosesNoRequestAndNoImage(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	rollOver(t, c, func(got counters, want int) bool { return got == counters{want, want, want} })
}

// rollOver restarts each node with this tree's binary, while one app is called and another sleeps.
func rollOver(t *testing.T, c *harness.Cluster, inStep func(got counters, want int) bool) {
	folder := harness.NodeApp(t, nil)
	c.Deploy("hello", folder)
	c.Deploy("sleeper", folder)
	require.Equal(t, http.StatusOK, c.Get(c.Nodes[0], "sleeper", "/").Status)
	c.Sleep("sleeper")

	var entry atomic.Pointer[dev.Node]
	var served atomic.Int64
	var finished atomic.Bool
	entry.Store(c.Nodes[0])
	ctx, outcome := t.Context(), make(chan error, 1)
	go func() {
		defer close(outcome)
		for want := 1; !finished.Load(); want++ {
			reply, err := harness.Send(ctx, entry.Load(), http.MethodGet, "hello", "/", "")
			var got counters
			if err != nil || json.Unmarshal([]byte(reply.Body), &got) != nil || !inStep(got, want) {
				outcome <- fmt.Errorf("request %d: %d %s (error: %w)", want, reply.Status, reply.Body, err)
				return
			}
			served.Add(1)
		}
	}()
	loadGoesOn := func() {
		from := served.Load()
		c.Eventually("more requests", func() bool { return served.Load() > from+10 || len(outcome) > 0 })
		if len(outcome) > 0 {
			require.NoError(t, <-outcome)
		}
	}
	restart := func(n *dev.Node) {
		entry.Store(c.Others(n)[0]) // as a load balancer would
		loadGoesOn()
		n.Stop(c.Context())
		loadGoesOn()
		n.Argv[0] = harness.Binary(t, false)
		c.Restart(n)
	}
	restart(c.Owner("hello"))
	for _, n := range c.Nodes {
		restart(n)
	}
	finished.Store(true)
	require.NoError(t, <-outcome)

	home := c.Owner("sleeper")
	home.Stop(c.Context())
	reply := c.Get(c.Others(home)[0], "sleeper", "/")
	var got counters
	reply.JSON(t, &got)
	require.Equal(t, counters{2, 2, 2}, got)
	require.Equal(t, "image", reply.Wake())
}
