package clock

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
)

const year, silent = 366 * 24 * time.Hour, -time.Nanosecond

// cluster has the error of each node's clock. The first is the one that is read.
type cluster struct {
	mu     sync.Mutex
	errors []time.Duration
}

func (c *cluster) set(errors ...time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.errors = errors
}

func (c *cluster) errorOf(node peer.ID) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.errors[node]
}

func start(offsets ...time.Duration) (*cluster, *Clock) {
	c := &cluster{errors: offsets}
	return c, &Clock{
		Wall:   func() time.Time { return time.Now().Add(c.errorOf(0)) },
		Unseen: func(time.Duration) time.Duration { return max(c.errorOf(0), 0) },
		Witnesses: func() (others []peer.ID, _ bool) {
			for node := range offsets[1:] {
				others = append(others, peer.ID(node+1))
			}
			return others, len(others) == 0
		},
		Ask: func(_ context.Context, node peer.ID) (time.Duration, error) {
			if c.errorOf(node) == silent {
				return 0, errors.New("no answer")
			}
			return c.errorOf(0) - c.errorOf(node), nil
		},
	}
}

func requireRight(t *testing.T, clock *Clock) {
	t.Helper()
	for _, told := range []time.Time{clock.Now(), clock.Latest(), clock.Earliest(time.Hour)} {
		require.Zero(t, time.Since(told))
	}
}

func TestMostClocksOverruleTheRest(t *testing.T) {
	for _, offsets := range [][]time.Duration{{year, 0, 0}, {-year, 0, 0}, {0, year, 0}, {0, silent, 0}, {year, year, 0, 0, 0}, {0, 0}, {0}} {
		synctest.Test(t, func(t *testing.T) {
			_, clock := start(offsets...)
			requireRight(t, clock)
		})
	}
}

func TestAJumpIsNoticedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clock := start(0, 0, 0)
		for _, own := range []time.Duration{0, 2 * year, 0, -year, 0} {
			c.set(own, 0, 0)
			requireRight(t, clock)
		}
		c.set(year, year, year)
		require.Equal(t, year, time.Until(clock.Now()))
	})
}

func TestAClockThatNobodyConfirmsDeletesNothingAndAllowsNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clock := start(0, 0, 0)
		requireRight(t, clock)
		c.set(year, silent, silent)
		require.Zero(t, clock.Earliest(time.Hour))
		require.Zero(t, time.Since(clock.Now()), "it goes on from the last time that was agreed")

		_, clock = start(-year, 0, silent)
		require.Zero(t, clock.Earliest(time.Hour))
		require.Zero(t, time.Since(clock.Latest()))

		_, clock = start(year)
		require.Zero(t, time.Since(clock.Earliest(time.Hour)))
	})
}

func TestAClockThatIsLeftBehindFollowsTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clock := start(year, year, year)
		clock.Now()
		c.set(year, 0, 0)
		time.Sleep(2 * agreedLife)
		clock.Now()
		synctest.Wait()
		requireRight(t, clock)
	})
}

func TestSilentNeighboursHoldUpNoReaderOfASteadyClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, clock := start(0, 0, 0)
		clock.Now()
		clock.Ask = func(ctx context.Context, _ peer.ID) (time.Duration, error) { <-ctx.Done(); return 0, ctx.Err() }
		for range 5 {
			time.Sleep(2 * agreedLife)
			began := time.Now()
			clock.Now()
			require.Zero(t, time.Since(began))
		}
		time.Sleep(2 * patience)
	})
}
