package pace

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const megabyte = 1 << 20

// newTwoSlots returns a Scheduler with two slots a class and plenty of memory.
func newTwoSlots() *Scheduler {
	return New(Options{CPUs: 2, FreeMemory: func() (int64, int64) { return 1 << 40, 1 << 40 }, Pressure: func() float64 { return 0 }})
}

func admit(t *testing.T, s *Scheduler, stack string) (release func()) {
	release, err := s.Admit(t.Context(), WorkingSet, stack)
	assert.NoError(t, err)
	return release
}

func TestABurstIsServedInOrderAndTheExcessIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := newTwoSlots(), time.Now()
		var jobs sync.WaitGroup
		finished, refused := make([]time.Duration, 200), make([]bool, 200)
		for i := range finished {
			jobs.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				release, err := s.Admit(ctx, WorkingSet, strconv.Itoa(i))
				if refused[i] = err != nil; refused[i] {
					assert.ErrorIs(t, err, ErrBusy)
				} else {
					time.Sleep(21 * time.Millisecond)
					release()
				}
				finished[i] = time.Since(began)
			})
			synctest.Wait()
		}
		jobs.Wait()
		for i := range 90 {
			require.Equal(t, time.Duration(i/2+1)*21*time.Millisecond, finished[i])
		}
		for i := 110; i < 200; i++ {
			require.True(t, refused[i])
			require.Zero(t, finished[i])
		}
	})
}

func TestABurstThatTurnsOutSlowIsRefusedEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := newTwoSlots(), time.Now()
		var jobs sync.WaitGroup
		var served, refusedEarly atomic.Int64
		for i := range 200 {
			jobs.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
				defer cancel()
				if release, err := s.Admit(ctx, WorkingSet, strconv.Itoa(i)); err == nil {
					served.Add(1)
					time.Sleep(100 * time.Millisecond) // five times the first guess
					release()
				} else if time.Since(began) <= time.Second {
					refusedEarly.Add(1)
				}
			})
		}
		jobs.Wait()
		require.GreaterOrEqual(t, served.Load(), int64(78), "80 fit")
		require.Greater(t, refusedEarly.Load(), int64(105))
	})
}

func TestAStackKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSlots()
		app, db := admit(t, s, "early"), admit(t, s, "early")
		defer admit(t, s, "second")()
		order := make(chan string, 3)
		queue := func(stack string) {
			go func() {
				defer admit(t, s, stack)()
				order <- stack
				time.Sleep(time.Millisecond)
			}()
			synctest.Wait()
		}
		queue("third")
		queue("fourth")
		app()
		synctest.Wait()
		require.Empty(t, order, "the turn lasts until the stack's last job ends")
		db()
		queue("early")
		require.Equal(t, []string{"third", "early", "fourth"}, []string{<-order, <-order, <-order})
		time.Sleep(time.Second)
	})
}

func TestStuckAndCancelledJobsBlockNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSlots()
		defer admit(t, s, "stuck")()
		defer admit(t, s, "stuck too")()
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, cancel)
		_, err := s.Admit(ctx, WorkingSet, "cancelled")
		require.ErrorIs(t, err, context.Canceled)
		admit(t, s, "next")()
		synctest.Wait()
		require.Zero(t, s.jobs[WorkingSet].running)
	})
}

// fakeDisk serves one request at a time at a fixed speed.
type fakeDisk struct {
	scheduler      *Scheduler
	bytesPerSecond int
	mu             sync.Mutex
	freeAt         time.Time
}

func (d *fakeDisk) do(ctx context.Context, class Class, stack string, bytes int) bool {
	done, err := d.scheduler.IO(ctx, class, stack, bytes)
	if err != nil {
		return false
	}
	d.mu.Lock()
	d.freeAt = time.Now().Add(max(time.Until(d.freeAt), 0) + time.Duration(bytes)*time.Second/time.Duration(d.bytesPerSecond))
	wait := time.Until(d.freeAt)
	d.mu.Unlock()
	time.Sleep(wait)
	done()
	return true
}

// load keeps four requests waiting until ctx ends, and returns a function that gives the bytes moved.
func (d *fakeDisk) load(ctx context.Context, class Class, stack string) (total func() int) {
	var workers sync.WaitGroup
	moved := make([]int, 4)
	for i := range moved {
		workers.Go(func() {
			for d.do(ctx, class, stack, megabyte/2) {
				moved[i] += megabyte / 2
			}
		})
	}
	return func() int { workers.Wait(); return moved[0] + moved[1] + moved[2] + moved[3] }
}

func TestFaultsWaitBehindLittleOnAnyDisk(t *testing.T) {
	for _, speed := range []int{250 * megabyte, 4000 * megabyte} {
		synctest.Test(t, func(t *testing.T) {
			d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: speed}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var totals []func() int
			for i := range 16 {
				totals = append(totals, d.load(ctx, WorkingSet, strconv.Itoa(i)))
			}
			for began := time.Now(); d.do(ctx, Fault, "awake", 4096); began = time.Now() {
				require.Less(t, time.Since(began), 2*queueTarget)
			}
			for _, total := range totals {
				require.InEpsilon(t, speed/16, total(), 0.2, "the disk is kept busy, and shared evenly")
			}
		})
	}
}

func TestTheBackgroundMakesWayButNeverStops(t *testing.T) {
	const speed = 250 * megabyte
	shareBeside := func(faulting, hurried string) (share float64) {
		synctest.Test(t, func(t *testing.T) {
			d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: speed}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			d.scheduler.Hurry("saving")()
			defer d.scheduler.Hurry(hurried)()
			total := d.load(ctx, Background, "saving")
			for d.do(ctx, Fault, faulting, 4096) {
				time.Sleep(time.Millisecond)
			}
			share = float64(total()) / speed
		})
		return share
	}
	require.InDelta(t, 1.0/backgroundShare, shareBeside("another", "a third"), 0.03)
	require.Greater(t, shareBeside("saving", "a third"), 0.9)
	require.Greater(t, shareBeside("another", "saving"), 0.9)
}

func TestShortMemory(t *testing.T) {
	root := t.TempDir()
	for name, text := range map[string]string{
		"proc/meminfo":                         "MemTotal: 8000000 kB\nMemAvailable: 4000000 kB\n",
		"proc/self/cgroup":                     "0::/system/node\n",
		"sys/fs/cgroup/system/node/memory.max": "max\n",
		"sys/fs/cgroup/system/memory.max":      "1000000\n",
		"sys/fs/cgroup/system/memory.current":  "990000\n",
		"sys/fs/cgroup/system/memory.stat":     "anon 1\ninactive_file 30000\nactive_file 20000\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(text), 0o600))
	}
	s := New(Options{FreeMemory: newMemoryGauge(root).read})
	require.EqualValues(t, 40000, s.Shortfall())

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s = New(Options{FreeMemory: func() (int64, int64) { return 10000, 1000000 }})
	_, err := s.Admit(ctx, WorkingSet, "large")
	require.ErrorIs(t, err, ErrBusy)
	release, err := s.Admit(ctx, Background, "large")
	require.NoError(t, err, "a save frees memory")
	release()
}

func TestAWakeGetsThroughFaultsThatSwampTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: 3000 * faultBytes}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		var awake sync.WaitGroup
		for i := range 100 {
			awake.Go(func() {
				for d.do(ctx, Fault, strconv.Itoa(i), faultBytes) {
				}
			})
		}
		time.Sleep(time.Second)
		require.Greater(t, d.scheduler.Prices().Fault, queueTarget)

		began := time.Now()
		require.NoError(t, d.scheduler.AdmitWake(ctx, "waking"))
		admit(t, d.scheduler, "waking")()
		for range 50 {
			require.True(t, d.do(ctx, Fault, "waking", faultBytes))
		}
		require.Less(t, time.Since(began), 500*time.Millisecond, "taking turns with the rest would take 1.7 s")
		awake.Wait()
	})
}

func TestOneStallOfAFastDiskIsNotItsPrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: 1000 * megabyte}
		d.freeAt = time.Now().Add(50 * time.Millisecond)
		var stacks sync.WaitGroup
		for i := range 16 {
			stacks.Go(func() { d.do(t.Context(), Fault, strconv.Itoa(i), 4096) })
		}
		stacks.Wait()
		require.Less(t, d.scheduler.Prices().Fault, queueTarget)
	})
}

func TestAChainOfFaultsWaitsBehindOneReadOfAnotherStacksStream(t *testing.T) {
	const speed, oneRead = 4000 * megabyte, time.Second / 8000
	beside := func(faulting string) (slowest time.Duration, share float64) {
		synctest.Test(t, func(t *testing.T) {
			d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: speed}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			total := d.load(ctx, WorkingSet, "streaming")
			time.Sleep(200 * time.Millisecond) // until the disk's speed is known
			d.do(ctx, Fault, faulting, 4096)
			for began := time.Now(); d.do(ctx, Fault, faulting, 4096); began = time.Now() {
				slowest = max(slowest, time.Since(began))
			}
			share = float64(total()) / speed
		})
		return slowest, share
	}
	slowest, share := beside("another")
	require.Less(t, slowest, 2*oneRead)
	require.Greater(t, share, 0.5, "the stream does not starve")
	slowest, _ = beside("streaming")
	require.Greater(t, slowest, 2*oneRead, "its own faults do not hold a stream back, which is what ends them")
}
