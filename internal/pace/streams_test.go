package pace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// stream reads so many MB, as the working sets of wakes do.
func (d *fakeDisk) stream(t *testing.T, megabytes, bytesPerSecond int) {
	d.bytesPerSecond = bytesPerSecond
	for range 2 * megabytes {
		d.do(t.Context(), WorkingSet, "a", megabyte/2)
	}
}

func TestAStallPricesStreamsOnlyWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDisk{scheduler: newTwoSlots()}
		d.stream(t, 500, 2e9)
		before := d.scheduler.Prices()
		stall := func() Prices {
			d.freeAt = time.Now().Add(3 * time.Second)
			go d.stream(t, 1, 2e9)
			time.Sleep(2 * time.Second)
			d.scheduler.DiskDelay() // which counts the time so far
			require.True(t, d.scheduler.Prices().Capped)
			time.Sleep(2 * time.Second)
			return d.scheduler.Prices()
		}
		require.InEpsilon(t, before.StreamMB, stall().StreamMB, 0.05)
		require.True(t, stall().Capped, "a disk that stalls again and again is slow")
	})
}

func TestStreamsAreCheapAgainSoonAfterASlowSpell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDisk{scheduler: newTwoSlots()}
		d.stream(t, 500, 2e9)
		before := d.scheduler.Prices()
		d.stream(t, 300, 55e6)
		require.True(t, d.scheduler.Prices().Capped)
		d.stream(t, 130, 2e9)
		require.InEpsilon(t, before.StreamMB, d.scheduler.Prices().StreamMB, 0.05)
	})
}

func TestADiskStaysCappedBetweenItsPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDisk{scheduler: newTwoSlots()}
		for slice := range 40 { // 250 MB/s
			d.freeAt = time.Now().Add(175 * time.Millisecond)
			d.stream(t, 50, 2e9)
			require.True(t, d.scheduler.Prices().Capped, slice)
		}
	})
}
