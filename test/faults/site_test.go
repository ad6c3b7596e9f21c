package faults

import (
	"context"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/wait"
	"tidewell/test/harness"
)

func TestASiteIsNotWokenWhenItsQuorumComesBack(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("site", harness.Folder(t, map[string]string{"index.html": "hello"}))
	c.Sleep("site")
	epoch := c.Status("site").Epoch

	visiting, stop := context.WithCancel(t.Context())
	var visits sync.WaitGroup
	visits.Go(func() {
		for turn := 0; wait.For(visiting, 20*time.Millisecond); turn++ {
			visits.Go(func() { _, _ = harness.Send(c.Context(), c.Nodes[turn%3], http.MethodGet, "site", "/", "") })
		}
	})
	for _, left := range c.Nodes {
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			for _, n := range c.Others(left) {
				n.Signal(signal)
			}
			time.Sleep(1500 * time.Millisecond)
		}
	}
	stop()
	visits.Wait()
	require.Equal(t, "hello", c.GetPatiently(c.Nodes[0], "site", "/").Body)
	status := c.Status("site")
	require.Equal(t, app.Stopped, status.State, status.Failure)
	require.Equal(t, epoch, status.Epoch, "it was claimed")
}
