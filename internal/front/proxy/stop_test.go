package proxy_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/stack"
)

func TestAHomeThatStopsDropsNoRequestThatWasOnItsWay(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, func(http.ResponseWriter, *http.Request) {})
	r.locate = func(context.Context) (stack.Answer, error) {
		if r.gone.Load() {
			return stack.Answer{Node: relayID, Ready: true}, nil
		}
		return stack.Answer{Node: homeID, Ready: true}, nil
	}
	var stopped atomic.Bool
	var visitors errgroup.Group
	for range 8 {
		visitors.Go(func() error {
			for !stopped.Load() {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, r.url, nil)
				request.Host = "shop.localhost"
				reply, err := r.server.Client().Do(request)
				if err != nil {
					return err
				}
				if reply.Body.Close(); reply.StatusCode != http.StatusOK {
					return fmt.Errorf("got %s", reply.Status)
				}
			}
			return nil
		})
	}
	require.Eventually(t, func() bool { return r.reached.Load() > 100 }, time.Minute, time.Millisecond)
	r.gone.Store(true)
	require.NoError(t, r.proxies[1].Shutdown(t.Context()))
	stopped.Store(true)
	require.NoError(t, visitors.Wait())
}
