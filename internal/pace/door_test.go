package pace

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const faultBytes = 16 * 4096

// traffic sends requests to single-threaded apps on one disk.
type traffic struct {
	*fakeDisk
	t       *testing.T
	sending sync.WaitGroup

	mu                sync.Mutex
	threads           map[string]chan struct{}
	answered, refused []time.Duration
}

func newTraffic(t *testing.T, faultsPerSecond int) *traffic {
	return &traffic{
		fakeDisk: &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: faultsPerSecond * faultBytes},
		t:        t, threads: map[string]chan struct{}{},
	}
}

// send wakes the stack if this is its first request.
func (tr *traffic) send(stack string, faults int) {
	tr.mu.Lock()
	thread, awake := tr.threads[stack]
	if !awake {
		thread = make(chan struct{}, 1)
		tr.threads[stack] = thread
	}
	tr.mu.Unlock()
	tr.sending.Go(func() {
		began, outcomes := time.Now(), &tr.answered
		if err := tr.serve(stack, awake, thread, faults); err != nil {
			assert.ErrorIs(tr.t, err, ErrBusy)
			outcomes = &tr.refused
		}
		tr.mu.Lock()
		defer tr.mu.Unlock()
		*outcomes = append(*outcomes, time.Since(began))
	})
}

func (tr *traffic) serve(stack string, awake bool, thread chan struct{}, faults int) error {
	ctx := tr.t.Context()
	if !awake {
		if err := tr.scheduler.AdmitWake(ctx, stack); err != nil {
			return err
		}
	}
	done, err := tr.scheduler.AdmitRequest(ctx, stack)
	if err != nil {
		return err
	}
	defer done()
	thread <- struct{}{}
	defer func() { <-thread }()
	for range faults {
		tr.do(ctx, Fault, stack, faultBytes)
	}
	return nil
}

func TestNothingWaitsPastFiveSecondsOnASwampedDisk(t *testing.T) {
	const faultsPerSecond, requests = 3000, 1500
	for name, next := range map[string]func(i int) (stack string, faults int){
		"one busy stack": func(int) (string, int) { return "busy", 100 },
		"many stacks":    func(i int) (string, int) { return strconv.Itoa(i % 40), 100 },
		"only wakes":     func(i int) (string, int) { return strconv.Itoa(i), 100 },
		"some are heavy": func(i int) (string, int) { return strconv.Itoa(i % 41), 100 + 2000*(i%100/99) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				tr := newTraffic(t, faultsPerSecond)
				for i := range requests { // five times what the disk can do, for 10 s
					tr.send(next(i))
					time.Sleep(10 * time.Second / requests)
				}
				tr.sending.Wait()
				require.Less(t, slices.Max(tr.answered), 4*time.Second)
				require.LessOrEqual(t, slices.Max(tr.refused), 3*leastHold)
				require.Greater(t, len(tr.answered), 200, "the disk can serve 300 light ones")
			})
		})
	}
}

func TestAFastDiskRefusesNoneOfACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTraffic(t, 15000)
		for i := range 1000 {
			tr.send(strconv.Itoa(i%4), 5)
		}
		tr.sending.Wait()
		require.Empty(t, tr.refused)
		require.Less(t, slices.Max(tr.answered), 400*time.Millisecond, "their faults take 333 ms")
	})
}

func TestAFastDiskHoldsRequestsThroughACollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTraffic(t, 10000)
		tr.send("app", 25000)
		for range 100 {
			time.Sleep(25 * time.Millisecond)
			tr.send("app", 10)
		}
		tr.sending.Wait()
		require.Empty(t, tr.refused)
	})
}

func TestAFastDiskHoldsRequestsThroughAStallOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTraffic(t, 30000)
		for i := range 400 {
			if i == 100 {
				tr.fakeDisk.mu.Lock()
				tr.freeAt = time.Now().Add(2 * time.Second)
				tr.fakeDisk.mu.Unlock()
			}
			tr.send(strconv.Itoa(i%8), 20)
			time.Sleep(10 * time.Millisecond)
		}
		tr.sending.Wait()
		require.Empty(t, tr.refused)
	})
}

// Stolen processors, like a disk far away, make each read late without filling the disk.
func TestOneAppsCollectionIsWaitedOutHoweverLateItsReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTraffic(t, 1000)
		tr.send("app", 10)
		tr.sending.Wait()
		tr.send("app", 2500)
		for range 20 {
			time.Sleep(125 * time.Millisecond)
			tr.send("app", 10)
		}
		tr.sending.Wait()
		require.Empty(t, tr.refused)
		require.Less(t, slices.Max(tr.answered), answerWithin)
	})
}

func TestAWakeThatWasLetInIsAnsweredWhole(t *testing.T) {
	for name, stall := range map[string]time.Duration{"a slow disk": 0, "a stall": 3500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			tr := newTraffic(t, 1000+29000*min(int(stall), 1))
			tr.send("earlier", 100)
			tr.sending.Wait()
			tr.freeAt = time.Now().Add(stall)
			tr.send("app", 1200) // the others need the same pages
			time.Sleep(100 * time.Millisecond)
			for range 5 {
				tr.send("app", 20)
			}
			tr.sending.Wait()
			require.Empty(t, tr.refused, name)
			require.Less(t, slices.Max(tr.answered), answerWithin, name)
		})
	}
}

func TestASlowDiskRefusesNoWakeThatItCanAnswerInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTraffic(t, 3000)
		for i := range 36 { // 2.4 s of the disk
			tr.send(strconv.Itoa(i), 200)
			time.Sleep(10 * time.Millisecond)
		}
		tr.sending.Wait()
		require.Empty(t, tr.refused)
	})
}

func TestStreamsDoNotShutTheDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTwoSlots()
		require.NoError(t, s.AdmitWake(t.Context(), "chat"))
		var streams sync.WaitGroup
		for range 1000 {
			streams.Go(func() {
				_, err := s.AdmitRequest(t.Context(), "chat")
				assert.NoError(t, err)
			})
		}
		streams.Wait()
	})
}

func TestAnAppInMemoryPassesAShutDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTraffic(t, 3000)
		for i := range 30 {
			tr.send(strconv.Itoa(i), 1000)
		}
		time.Sleep(time.Second)
		require.Greater(t, tr.scheduler.WakeDelay(), nodeBacklog)

		began := time.Now()
		done, err := tr.scheduler.AdmitRequest(t.Context(), "in memory")
		require.NoError(t, err)
		done()
		require.Zero(t, time.Since(began))

		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, tr.scheduler.AdmitWake(ctx, "asleep"), ErrBusy)
		require.Equal(t, 100*time.Millisecond, time.Since(began))
		tr.sending.Wait()
	})
}

func TestTheLongestWaitGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTraffic(t, 3000)
		tr.send("first", 100)
		time.Sleep(time.Millisecond)
		for i := range 100 {
			stack := strconv.Itoa(i)
			tr.threads[stack] = make(chan struct{}, 1) // awake, so none is held
			tr.send(stack, 100)
		}
		tr.sending.Wait()
		require.Less(t, tr.answered[0], 500*time.Millisecond, "taking turns with the rest would take 3.3 s")
	})
}

// A collection goes by windows for a while. The load of its heap then shares the disk, and ends after four seconds more.
func TestNoRequestIsRefusedWhileAQuickDiskLoadsItsApp(t *testing.T) {
	const byWindows, loading = 600 * time.Millisecond, 4 * time.Second
	refusals := func(bytesPerSecond int) (refused int) {
		synctest.Test(t, func(t *testing.T) {
			tr := newTraffic(t, bytesPerSecond/faultBytes)
			tr.send("app", 1)
			tr.sending.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), byWindows+loading)
			defer cancel()
			done, err := tr.scheduler.AdmitRequest(ctx, "app")
			require.NoError(t, err)
			tr.threads["app"] <- struct{}{}
			tr.sending.Go(func() {
				for tr.do(ctx, Fault, "app", 4*faultBytes) {
				}
				<-tr.threads["app"]
				done()
			})
			time.Sleep(byWindows)
			defer tr.load(ctx, Likely, "app")()
			for range 10 {
				time.Sleep(100 * time.Millisecond)
				tr.send("app", 0)
			}
			tr.sending.Wait()
			require.Less(t, slices.Max(append(tr.refused, tr.answered...)), answerWithin)
			refused = len(tr.refused)
		})
		return refused
	}
	require.Zero(t, refusals(2000*megabyte))
	require.Positive(t, refusals(250*megabyte), "there a load may take any time")
}

// The storm is the benchmark's: 40 wakes in 4 s, 16 of them in the first second. The slow disk needs 18 s for them.
func TestAStormOnACrawlingDiskRefusesOnlyWhatItCannotRead(t *testing.T) {
	const wakes, workingSetMB, faults = 40, 20, 80
	storm := func(bytesPerSecond int) (refused int) {
		synctest.Test(t, func(t *testing.T) {
			tr := newTraffic(t, 0)
			tr.stream(t, 500, 2e9)
			tr.bytesPerSecond = bytesPerSecond
			var waking sync.WaitGroup
			var refusals atomic.Int64
			for i := range wakes {
				waking.Go(func() {
					stack, began := strconv.Itoa(i), time.Now()
					if tr.scheduler.AdmitWake(t.Context(), stack) != nil {
						refusals.Add(1)
						assert.Less(t, time.Since(began), answerWithin)
						return
					}
					for range 2 * workingSetMB {
						tr.do(t.Context(), WorkingSet, stack, megabyte/2)
					}
					assert.NoError(t, tr.serve(stack, true, make(chan struct{}, 1), faults))
				})
				if time.Sleep(time.Second / 16); i >= 16 {
					time.Sleep(time.Second / 16)
				}
			}
			waking.Wait()
			refused = int(refusals.Load())
		})
		t.Logf("at %d MB/s: %d refused", bytesPerSecond/1e6, refused)
		return refused
	}
	require.Zero(t, storm(500e6))
	require.LessOrEqual(t, storm(55e6), wakes-15, "it reads 15 by the time that the last is refused")
}
