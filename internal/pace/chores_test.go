package pace

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/wait"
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
		for range 1200 {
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
		require.InDelta(t, 0.85/backgroundShare, float64(total())/speed/lasts, 0.015)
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

// cachedDisk takes writes at 1 GB/s, and stores 80 MB/s. A sync waits for all that came before it.
type cachedDisk struct {
	mu       sync.Mutex
	storedAt time.Time
}

func (d *cachedDisk) write(bytes int) {
	time.Sleep(time.Duration(bytes) * time.Second / (1000 * megabyte))
	d.mu.Lock()
	defer d.mu.Unlock()
	d.storedAt = later(d.storedAt, time.Now()).Add(time.Duration(bytes) * time.Second / (80 * megabyte))
}

func (d *cachedDisk) sync() {
	d.mu.Lock()
	wait := time.Until(d.storedAt)
	d.mu.Unlock()
	time.Sleep(max(wait, 0) + time.Millisecond)
}

// saveBesideCommits returns how long five saves of 160 MB take, and the sorted times of a log's syncs meanwhile.
func saveBesideCommits(t *testing.T, commitEvery time.Duration) (took time.Duration, syncs []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s, disk, began := newTwoSlots(), &cachedDisk{}, time.Now()
		s.unflushed.flush = disk.sync
		var writers, commits sync.WaitGroup
		var mu sync.Mutex
		saving, saved := context.WithCancel(t.Context())
		commits.Go(func() {
			for ok := commitEvery > 0; ok; ok = wait.For(saving, commitEvery) {
				commits.Go(func() {
					began, done := time.Now(), s.Syncing()
					disk.sync()
					done()
					mu.Lock()
					defer mu.Unlock()
					syncs = append(syncs, time.Since(began))
				})
			}
		})
		for range 5 {
			writers.Go(func() {
				for range 320 {
					done, err := s.IO(t.Context(), Background, "saving", megabyte/2)
					assert.NoError(t, err)
					disk.write(megabyte / 2)
					done()
					assert.NoError(t, s.Wrote(t.Context(), megabyte/2))
				}
			})
		}
		writers.Wait()
		disk.sync()
		took = time.Since(began)
		saved()
		commits.Wait()
	})
	slices.Sort(syncs)
	return took, syncs
}

func TestBulkWritesDoNotRunAheadOfWhatTheDiskSustains(t *testing.T) {
	took, _ := saveBesideCommits(t, 0)
	require.InEpsilon(t, 10*time.Second, took, 0.1, "alone they keep the disk busy")

	took, syncs := saveBesideCommits(t, 10*time.Millisecond)
	t.Log(took, syncs[len(syncs)/4], syncs[len(syncs)/2], slices.Max(syncs))
	require.Less(t, slices.Max(syncs), 300*time.Millisecond)
	require.Less(t, syncs[len(syncs)/2], 100*time.Millisecond, "they make way for late syncs")
	require.Less(t, took, 21*time.Second)
}

func TestAStreamPausesForAWakesChainUnlessItIsWakingToo(t *testing.T) {
	const speed = 4000 * megabyte
	shareBeside := func(waking ...string) (share float64) {
		synctest.Test(t, func(t *testing.T) {
			d := &fakeDisk{scheduler: newTwoSlots(), bytesPerSecond: speed}
			ctx, cancel := context.WithTimeout(t.Context(), wakeTime)
			defer cancel()
			for _, stack := range waking {
				require.NoError(t, d.scheduler.AdmitWake(ctx, stack))
			}
			total := d.load(ctx, Likely, "streaming")
			for d.do(ctx, Fault, "faulting", 4096) {
				time.Sleep(100 * time.Microsecond)
			}
			share = float64(total()) / speed / wakeTime.Seconds()
		})
		return share
	}
	require.InDelta(t, 1.0/3, shareBeside("faulting"), 0.05)
	require.Greater(t, shareBeside("faulting", "streaming"), 0.9)
	require.Greater(t, shareBeside(), 0.9)
}
