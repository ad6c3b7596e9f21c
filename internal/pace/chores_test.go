package pace

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheBackgroundStandsStillFromAWakesAdmissionToItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: 1000 * megabyte}
		ctx, cancel := context.WithCancel(t.Context())
		total := d.load(ctx, Background, "saving")
		time.Sleep(100 * time.Millisecond)

		require.NoError(t, d.scheduler.AdmitWake(ctx, "waking"))
		time.Sleep(30 * time.Millisecond) // its claim and its rebuild read nothing
		answered, err := d.scheduler.AdmitRequest(ctx, "waking")
		require.NoError(t, err)
		for range 1400 {
			began := time.Now()
			d.do(ctx, Fault, "waking", 4096)
			require.Less(t, time.Since(began), 10*time.Microsecond)
			time.Sleep(200 * time.Microsecond)
		}
		answered()

		time.Sleep(quietAfter + 100*time.Millisecond)
		cancel()
		require.InEpsilon(t, 200*megabyte, total(), 0.05, "it has the whole disk before and after")
	})
}

func TestEndlessWakesLeaveTheBackgroundAShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const speed, lasts = 250 * megabyte, 10
		d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: speed}
		ctx, cancel := context.WithTimeout(t.Context(), lasts*time.Second)
		defer cancel()
		total := d.load(ctx, Background, "saving")
		for i := 0; ctx.Err() == nil; i++ {
			require.NoError(t, d.scheduler.AdmitWake(t.Context(), strconv.Itoa(i)))
			time.Sleep(100 * time.Millisecond)
		}
		require.InDelta(t, 0.75/backgroundShare, float64(total())/speed/lasts, 0.015)
	})
}

func TestWorkingSetsThatFillTheLaneStarveNoChore(t *testing.T) {
	for _, class := range []Class{ColdStart, Flush, Background} {
		synctest.Test(t, func(t *testing.T) {
			const speed, lasts = 250 * megabyte, 5
			d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: speed}
			ctx, cancel := context.WithTimeout(t.Context(), lasts*time.Second)
			defer cancel()
			urgent := d.load(ctx, WorkingSet, "waking")
			synctest.Wait()
			require.Greater(t, d.load(ctx, class, "saving")(), lasts*4*megabyte)
			require.Greater(t, urgent(), lasts*speed*9/10)
		})
	}
}

func TestAChoreThatHangsHoldsUpNoWorkingSetAndIsNoSlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSlots()
		before := s.DiskDelay()
		defer s.turnOrGo(Background, pieceBytes)()
		time.Sleep(time.Second)
		require.Equal(t, before, s.DiskDelay())

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		done, err := s.IO(ctx, WorkingSet, "waking", megabyte/2)
		require.NoError(t, err)
		defer done()

		began := time.Now()
		s.turnOrGo(Flush, pieceBytes)()
		require.Equal(t, longestBlindWait, time.Since(began), "nor a checkpoint, for long")
	})
}

func TestBulkWritesDoNotRunAheadOfWhatTheDiskSustains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sustained = 80 * megabyte
		s := newTwoSlots()
		var cached, most atomic.Int64
		s.unflushed.flush = func() {
			bytes := cached.Load()
			most.Store(max(most.Load(), bytes))
			time.Sleep(time.Duration(bytes) * time.Second / sustained)
			most.Store(max(most.Load(), cached.Add(-bytes)+bytes))
		}
		began := time.Now()
		var writers sync.WaitGroup
		for range 5 {
			writers.Go(func() {
				for range 160 {
					time.Sleep(time.Millisecond)
					cached.Add(megabyte / 2)
					assert.NoError(t, s.Wrote(t.Context(), megabyte/2))
				}
			})
		}
		writers.Wait()
		require.Less(t, most.Load(), int64(3*flushAfterBytes))
		require.InEpsilon(t, 5*time.Second, time.Since(began), 0.1, "the disk is kept busy")
		time.Sleep(time.Second)
	})
}

func TestTheBackgroundMakesWayWhileTheLogsSyncsAreLate(t *testing.T) {
	const speed = 250 * megabyte
	shareBeside := func(usual, later time.Duration) (share float64) {
		synctest.Test(t, func(t *testing.T) {
			d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: speed}
			commit := func(takes time.Duration) {
				defer d.scheduler.Syncing()()
				time.Sleep(takes)
			}
			commit(usual)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			total := d.load(ctx, Background, "saving")
			for ctx.Err() == nil {
				commit(later)
				time.Sleep(100 * time.Millisecond)
			}
			share = float64(total()) / speed / 2
		})
		return share
	}
	require.InDelta(t, 1.0/backgroundShare, shareBeside(time.Millisecond, 50*time.Millisecond), 0.03)
	require.InDelta(t, 1.0/backgroundShare, shareBeside(time.Millisecond, time.Minute), 0.03)
	require.Greater(t, shareBeside(time.Millisecond, 5*time.Millisecond), 0.9)
	require.Greater(t, shareBeside(40*time.Millisecond, 50*time.Millisecond), 0.9, "such a disk is never quicker")
}
