package api

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCreationsQueueUpToABoundAndThenAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCreations(4)
		var running, admitted, refused atomic.Int64
		var deploys sync.WaitGroup
		const turns, offered = 2, 1000 // four nodes share the machine's eight
		for range offered {
			deploys.Go(func() {
				done, err := c.admit(t.Context(), 4)
				if err != nil {
					assert.ErrorIs(t, err, errBusy)
					refused.Add(1)
					return
				}
				defer done()
				admitted.Add(1)
				assert.LessOrEqual(t, running.Add(1), int64(turns))
				time.Sleep(3 * time.Second)
				running.Add(-1)
			})
			synctest.Wait()
		}
		require.EqualValues(t, offered-turns-maxQueuedCreations, refused.Load(), "refused at once")
		deploys.Wait()
		require.EqualValues(t, 4*turns, admitted.Load(), "those whose turn came within the wait")
	})
}
