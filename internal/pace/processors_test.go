package pace

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newStarved() *Scheduler {
	s := newTwoSlots()
	s.disk.processors.pressure = func() float64 { return 1 }
	return s
}

// slowFaults has faults end after that long each, as if their threads had to wait for a processor.
func slowFaults(ctx context.Context, s *Scheduler, stack string, count int, each time.Duration) {
	for range count {
		if done, err := s.IO(ctx, Fault, stack, 4096); err == nil {
			time.Sleep(each)
			done()
		}
	}
}

func TestPressureIsTheShareSinceTheLastReading(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(root, "proc/pressure"), 0o700))
	synctest.Test(t, func(t *testing.T) {
		gauge := &pressureGauge{root: root}
		readAfter := func(micros int) float64 {
			text := fmt.Sprintf("some avg10=9.00 avg60=9.00 avg300=9.00 total=%d\nfull avg10=0.00 avg60=0.00 avg300=0.00 total=7\n", micros)
			require.NoError(t, os.WriteFile(filepath.Join(root, "proc/pressure/cpu"), []byte(text), 0o600))
			time.Sleep(100 * time.Millisecond)
			return gauge.read()
		}
		readAfter(5_000_000)
		require.InDelta(t, 0.75, readAfter(5_075_000), 0.001)
		require.Zero(t, readAfter(5_075_000))
	})
}

func TestANodeShortOfProcessorsRefusesNothingThatItCanAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStarved()
		var requests sync.WaitGroup
		for i := range 36 {
			requests.Go(func() {
				stack := strconv.Itoa(i / 6)
				assert.NoError(t, s.AdmitWake(t.Context(), stack))
				if done, err := s.AdmitRequest(t.Context(), stack); assert.NoError(t, err) {
					slowFaults(t.Context(), s, stack, 200, 5*time.Millisecond)
					done()
				}
			})
			time.Sleep(25 * time.Millisecond)
		}
		require.Greater(t, s.WakeDelay(), 100*time.Millisecond, "a standby would be quicker")
		require.Less(t, s.Prices().Fault, s.Prices().MB, "bytes are dear, and faults no dearer")
		requests.Wait()
		require.Less(t, s.DiskDelay(), SlowDisk/10)
	})
}

func TestRequestsAreHeldThroughLongWaitsForProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStarved()
		slowFaults(t.Context(), s, "app", 500, time.Millisecond)
		var requests sync.WaitGroup
		for _, faults := range []int{90, 90, 1, 1, 1, 1} {
			requests.Go(func() {
				if done, err := s.AdmitRequest(t.Context(), "app"); assert.NoError(t, err) {
					slowFaults(t.Context(), s, "app", faults, 30*time.Millisecond)
					done()
				}
			})
			time.Sleep(400 * time.Millisecond)
		}
		requests.Wait()
	})
}

func TestShortProcessorsDoNotHideASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStarved()
		go slowFaults(t.Context(), s, "app", 1, time.Second)
		for range 1000 {
			time.Sleep(time.Millisecond)
			s.DiskDelay()
		}
		require.Greater(t, s.DiskDelay(), SlowDisk)
	})
}

func TestThrottledCopiesSayNothingOfTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSlots()
		slowFaults(t.Context(), s, "app", 200, 5*time.Millisecond)
		slow := s.DiskDelay()
		for range 1000 {
			require.NoError(t, s.Throttle(t.Context(), "copied", megabyte))
		}
		require.Greater(t, slow, SlowDisk)
		require.Equal(t, slow, s.DiskDelay())
	})
}

func TestASaveMakesWayForWakesButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waited := func(s *Scheduler, faults int) time.Duration {
			var waking sync.WaitGroup
			defer waking.Wait()
			waking.Go(func() { slowFaults(t.Context(), s, "waking", faults, 5*time.Millisecond) })
			synctest.Wait()
			began := time.Now()
			release, err := s.Admit(t.Context(), Background, "idle")
			require.NoError(t, err)
			release()
			return time.Since(began)
		}
		require.Zero(t, waited(newTwoSlots(), 100), "the processors have room")
		require.InDelta(t, 500*time.Millisecond+longestCompute, waited(newStarved(), 100), float64(100*time.Millisecond))
		require.Equal(t, 2*time.Second, waited(newStarved(), 1000))

		queued := newTwoSlots()
		time.AfterFunc(300*time.Millisecond, admit(t, queued, "first"))
		defer admit(t, queued, "second")()
		require.InDelta(t, 300*time.Millisecond, waited(queued, 0), float64(100*time.Millisecond))
	})
}

func TestTheBackgroundTakesATenthOfShortProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDisk{scheduler: newStarved(), bytesPerSecond: 4000 * megabyte}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		d.do(ctx, Fault, "waking", 4096)
		total := d.load(ctx, Background, "saving")
		for d.do(ctx, Fault, "waking", 4096) {
			time.Sleep(30 * time.Millisecond)
		}
		spent := backgroundCPU * time.Duration(total()) / megabyte
		require.InEpsilon(t, 2*time.Second/backgroundShare, spent, 0.2)
	})
}
