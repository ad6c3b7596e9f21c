package ops

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/test/harness"
)

func TestAStopOfASitesHomeFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("site", harness.Folder(t, map[string]string{"index.html": "page"}))
	home := c.Owner("site")
	var served atomic.Int64
	var stopped atomic.Bool
	visitors, ctx := errgroup.WithContext(t.Context())
	for i := range 16 {
		entry := c.Others(home)[i%2]
		visitors.Go(func() error {
			for ; !stopped.Load(); served.Add(1) {
				if reply, err := harness.Send(ctx, entry, http.MethodGet, "site", "/", ""); err != nil || reply.Body != "page" {
					return fmt.Errorf("got %d %s (error: %w)", reply.Status, reply.Body, err)
				}
			}
			return nil
		})
	}
	c.Eventually("some pages", func() bool { return served.Load() > 100 || ctx.Err() != nil })
	home.Stop(c.Context())
	stopped.Store(true)
	require.NoError(t, visitors.Wait())
}
