package e2e

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/wait"
	"tidewell/test/harness"
)

func TestMoveTakesAnAppToEachReplicaWithItsImages(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	deployProbe(t, c, "probe")
	last := readVisit(t, c.GetPatiently(c.Nodes[0], "probe", "/visit"))
	require.Contains(t, c.Refused("move", "probe", "nobody"), "choose among")

	home := c.Owner("probe")
	for _, to := range append(c.Others(home), home, home) {
		c.Tidewell("move", "probe", to.Name)
		status := c.Status("probe")
		require.Equal(t, app.Asleep, status.State)
		require.Equal(t, to.Name, status.Owner)

		reply := c.Get(c.Live(), "probe", "/visit")
		last = last.next()
		require.Equal(t, last, readVisit(t, reply))
		require.Equal(t, "image", reply.Wake())
	}
}

func TestMoveRefusesToLeaveTheImagesBehind(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{NodeFlags: []string{"--no-standby"}})
	deployProbe(t, c, "probe")
	last := readVisit(t, c.GetPatiently(c.Nodes[0], "probe", "/visit"))
	require.Contains(t, c.Refused("move", "probe", c.Others(c.Owner("probe"))[0].Name), "--no-standby")
	require.Equal(t, last.next(), readVisit(t, c.Get(c.Live(), "probe", "/visit")))
}

func TestMoveNeedsNoOwner(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4})
	deployProbe(t, c, "probe")
	last := readVisit(t, c.GetPatiently(c.Nodes[0], "probe", "/visit"))
	c.Sleep("probe")
	c.Tidewell("drain", c.Owner("probe").Name)
	for _, to := range c.Status("probe").Replicas {
		c.Tidewell("move", "probe", to)
		require.Equal(t, to, c.Status("probe").Owner)
	}
	require.Equal(t, last.next(), readVisit(t, c.Get(c.Live(), "probe", "/visit")))
}

func TestMoveFollowsACrash(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	deployProbe(t, c, "probe")
	for _, homeIsBack := range []bool{true, false} {
		readVisit(t, c.GetPatiently(c.Live(), "probe", "/visit"))
		home := c.Owner("probe")
		if home.Kill(); homeIsBack {
			c.Restart(home)
		}
		to := c.Others(home)[1]
		c.Tidewell("move", "probe", to.Name)
		require.Equal(t, to, c.Owner("probe"))
	}
}

func TestMoveToTheHomeSucceedsBesideRequests(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	deployProbe(t, c, "probe")
	home := c.Nodes[0]
	c.GetPatiently(home, "probe", "/visit")
	ctx, stop := context.WithCancel(t.Context())
	var visitor sync.WaitGroup
	defer visitor.Wait()
	defer stop()
	visitor.Go(func() {
		for wait.For(ctx, 5*time.Millisecond) {
			_, _ = harness.Send(ctx, home, http.MethodGet, "probe", "/visit", "")
		}
	})
	for range 3 {
		c.Tidewell("move", "probe", home.Name)
	}
}
