package pace

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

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
