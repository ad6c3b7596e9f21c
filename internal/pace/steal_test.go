package pace

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAWakeIsDelayedWhileTheHostKeepsTheProcessorsWaiting(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, "proc"), 0o700))
	synctest.Test(t, func(t *testing.T) {
		s, work, stolen := newTwoSlots(), 5000, 900_000
		idle := s.WakeDelay()
		write := func() {
			text := fmt.Sprintf("cpu  %d 0 %d 77777 55 0 0 %d 0 0\ncpu0 1 2 3 4 5 6 7 8 9 10\n", work/2, work-work/2, stolen)
			require.NoError(t, os.WriteFile(filepath.Join(root, "proc/stat"), []byte(text), 0o600))
		}
		delayAfter := func(seconds, workTicks, stolenTicks int) time.Duration {
			for range seconds {
				work, stolen = work+workTicks, stolen+stolenTicks
				write()
				time.Sleep(time.Second)
				synctest.Wait()
			}
			return s.WakeDelay() - idle
		}
		write()
		go s.steal.watch(t.Context(), root)
		synctest.Wait()

		require.Zero(t, delayAfter(3, 150, 0), "old steal is no matter")
		require.Less(t, delayAfter(10, 0, 1), 50*time.Millisecond, "nor is a tick on an idle machine")
		require.Less(t, delayAfter(10, 700, 70), 50*time.Millisecond, "nor a little on a busy one")
		work, stolen = work+50, stolen+400
		write()
		require.Greater(t, s.WakeDelay()-idle, 50*time.Millisecond, "a wake sees what has begun since the last beat")
		require.Greater(t, delayAfter(4, 150, 300), 200*time.Millisecond)
		require.Less(t, delayAfter(6, 150, 0), 50*time.Millisecond)
	})
}

func TestStealIsNoReasonToBlameTheDiskAndRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSlots()
		s.disk.processors.steal = func() float64 { return 2.5 }
		var requests sync.WaitGroup
		for range 30 {
			requests.Go(func() {
				if done, err := s.AdmitRequest(t.Context(), "app"); assert.NoError(t, err) {
					slowFaults(t.Context(), s, "app", 150, 8*time.Millisecond)
					done()
				}
			})
			time.Sleep(200 * time.Millisecond)
		}
		requests.Wait()
		require.Less(t, s.DiskDelay(), SlowDisk/10)
		require.Zero(t, s.Prices().Pressure, "the pager is told what it was")

		go slowFaults(t.Context(), s, "app", 1, 10*time.Second)
		time.Sleep(10 * time.Second)
		require.Greater(t, s.DiskDelay(), SlowDisk, "a disk that hangs still shows")
		time.Sleep(time.Second)
	})
}
