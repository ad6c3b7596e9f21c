package pace

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWakeDelayFollowsTheQueueAndTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSlots()
		idle := s.WakeDelay()
		require.Less(t, idle, 100*time.Millisecond)

		finish := make(chan struct{})
		for i := range 40 {
			go func() {
				release := admit(t, s, strconv.Itoa(i))
				<-finish
				release()
			}()
		}
		synctest.Wait()
		require.Greater(t, s.WakeDelay(), idle+300*time.Millisecond)
		close(finish)
		synctest.Wait()
		require.Equal(t, idle, s.WakeDelay())

		done, err := s.IO(t.Context(), WorkingSet, "hung", megabyte)
		require.NoError(t, err)
		defer done()
		time.Sleep(time.Second)
		require.Greater(t, s.WakeDelay(), time.Second)
	})
}

func TestStalledSyncsDelayAWakeUntilOneIsQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSlots()
		idle, done := s.WakeDelay(), s.Syncing()
		time.Sleep(stalledSync / 2)
		require.Equal(t, idle, s.WakeDelay())
		time.Sleep(time.Second)
		require.Greater(t, s.WakeDelay(), time.Second)
		done()
		require.Greater(t, s.WakeDelay(), time.Second)
		s.Syncing()()
		require.Equal(t, idle, s.WakeDelay())
	})
}

func TestSlowSyncsCountOnlyWhileTheyAreTheRule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSlots()
		idle := s.DiskDelay()
		syncAtOnce := func(count int) {
			for range count {
				defer s.Syncing()()
			}
			time.Sleep(100 * time.Millisecond)
		}
		syncAtOnce(20)
		require.Equal(t, idle, s.DiskDelay(), "one hitch")
		syncAtOnce(1)
		syncAtOnce(1)
		require.Greater(t, s.DiskDelay(), SlowDisk)
		time.Sleep(slowMemory)
		require.Equal(t, idle, s.DiskDelay())
	})
}

func TestOnlyAThrottledDiskCrawls(t *testing.T) {
	for perSecond, crawls := range map[int]bool{200: true, 3000: false} {
		synctest.Test(t, func(t *testing.T) {
			d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: 10000 * 4096}
			for range 5000 {
				d.do(t.Context(), Fault, "app", 4096)
			}
			d.bytesPerSecond = perSecond * 4096
			for range 3 * perSecond {
				d.do(t.Context(), Fault, "app", 4096)
			}
			require.Equal(t, crawls, d.scheduler.DiskDelay() > SlowDisk)
			time.Sleep(2 * slowMemory)
			require.False(t, d.scheduler.DiskDelay() > SlowDisk, "it has had no work since")
		})
	}
}

func TestAnyStaleEstimateOfASlowDiskIsForgotten(t *testing.T) {
	for _, perSecond := range []int{1200, 2000} {
		synctest.Test(t, func(t *testing.T) {
			d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: perSecond * 4096}
			guess := d.scheduler.DiskDelay()
			for range 3 * perSecond {
				d.do(t.Context(), Fault, "app", 4096)
			}
			require.Greater(t, d.scheduler.DiskDelay(), 2*guess)
			require.Less(t, d.scheduler.DiskDelay(), SlowDisk)
			time.Sleep(2 * slowMemory)
			require.Equal(t, guess, d.scheduler.DiskDelay())
		})
	}
}

func TestADiskWithFewInodesLeftTakesNoWake(t *testing.T) {
	for inodes, isRefused := range map[string]bool{"100": true, "5000": false, "0": false} { // 0: they are not counted
		dir := t.TempDir()
		require.NoError(t, unix.Mount("", dir, "tmpfs", 0, "size=1g,nr_inodes="+inodes))
		s := newTwoSlots()
		s.dir = dir
		delay := s.WakeDelay()
		require.NoError(t, unix.Unmount(dir, unix.MNT_DETACH))
		require.Equal(t, isRefused, delay == never, inodes)
	}
}
