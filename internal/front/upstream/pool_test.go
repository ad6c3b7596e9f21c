package upstream

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowPool takes a second over each dial, and counts those that it has begun.
func slowPool(failure error) (*Pool, *atomic.Int64) {
	dials := new(atomic.Int64)
	return NewPool(func(context.Context) (net.Conn, error) {
		dials.Add(1)
		time.Sleep(time.Second)
		conn, _ := net.Pipe()
		return conn, failure
	}), dials
}

// ask calls Get in the background, and returns once each call has blocked.
func ask(ctx context.Context, p *Pool, callers int) chan error {
	results := make(chan error, callers)
	for range callers {
		go func() {
			_, err := p.Get(ctx)
			results <- err
		}()
	}
	synctest.Wait()
	return results
}

func TestDialsAreLimitedButConnectionsAreNot(t *testing.T) {
	for _, failure := range []error{nil, errors.New("refused")} {
		synctest.Test(t, func(t *testing.T) {
			p, dials := slowPool(failure)
			results := ask(t.Context(), p, 5*MaxDials)
			require.EqualValues(t, MaxDials, dials.Load())
			for range 5 * MaxDials {
				require.Equal(t, failure, <-results)
			}
		})
	}
}

func TestWaiterTakesAConnectionThatComesBackOrGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, dials := slowPool(nil)
		used, err := p.Get(t.Context())
		require.NoError(t, err)
		ask(t.Context(), p, MaxDials)
		ctx, cancel := context.WithCancel(t.Context())
		first, second := ask(ctx, p, 1), ask(ctx, p, 1)
		p.put(used)
		require.NoError(t, <-first)
		cancel()
		require.ErrorIs(t, <-second, context.Canceled)
		require.EqualValues(t, 1+MaxDials, dials.Load())
		time.Sleep(time.Second)
	})
}

func TestConnectionThatComesBackAsGetBeginsIsNotMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := slowPool(nil)
		used, err := p.Get(t.Context())
		require.NoError(t, err)
		ask(t.Context(), p, MaxDials)
		for range 100_000 {
			go p.put(used)
			got, err := p.Get(t.Context())
			require.NoError(t, err)
			require.Same(t, used, got)
		}
		time.Sleep(time.Second)
	})
}
