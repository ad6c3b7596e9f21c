package pace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func nodeForLoads(freeBytes int64) *Scheduler {
	return New(Options{CPUs: 8, Pressure: func() float64 { return 0 }, FreeMemory: func() (_, _ int64) { return freeBytes, 4 << 30 }})
}

// heapOfObjects takes a quiet node about 35 ms.
var heapOfObjects = LoadSize{DiskBytes: 64 << 20, MemoryBytes: 200 << 20}

func tryAll(s *Scheduler, within time.Duration) (booked []*Booking) {
	limits := LoadLimits{Within: within, Saves: time.Hour}
	for b, ok := s.TryLoad("a", heapOfObjects, limits); ok; b, ok = s.TryLoad("a", heapOfObjects, limits) {
		booked = append(booked, b)
	}
	return booked
}

func TestLoadsAreBookedAsFarAsTheBacklogAndTheirLatenessAllow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const within = 100 * time.Millisecond
		s := nodeForLoads(4 << 30)
		booked := tryAll(s, within)
		require.Len(t, booked, 2)
		booked[0].Took(150 << 20)
		booked = append(booked, tryAll(s, within)...)
		require.Len(t, booked, 3, "what has come in is no backlog")

		booked[1].End()
		booked[2].End()
		time.Sleep(time.Second)
		require.Empty(t, tryAll(s, within), "a load hangs")
		booked[0].End()
		require.Empty(t, tryAll(s, within), "the last one was late")
		time.Sleep(time.Minute)
		require.Len(t, tryAll(s, within), 2)
	})
}

func TestALoadMustSaveMoreThanItTakesFromAllWakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := nodeForLoads(4 << 30)
		isWorth := func(saves time.Duration) bool {
			b, ok := s.TryLoad("a", heapOfObjects, LoadLimits{Within: time.Hour, Saves: saves})
			b.End()
			return ok
		}
		require.NoError(t, s.AdmitWake(t.Context(), "a"))
		require.False(t, isWorth(20*time.Millisecond))
		require.True(t, isWorth(45*time.Millisecond))
		require.NoError(t, s.AdmitWake(t.Context(), "b"))
		require.False(t, isWorth(45*time.Millisecond))
		answered, err := s.AdmitRequest(t.Context(), "b")
		require.NoError(t, err)
		answered()
		require.True(t, isWorth(45*time.Millisecond))
	})
}

func TestALoadIsPricedByWhatLargeReadsHaveTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const within = 100 * time.Millisecond
		s := nodeForLoads(4 << 30)
		read := func(class Class, count, bytes, bytesPerSecond int) {
			d := &fakeDisk{scheduler: s, bytesPerSecond: bytesPerSecond}
			for range count {
				d.do(t.Context(), class, "a", bytes)
			}
		}
		fits := func() bool {
			b, ok := s.TryLoad("a", heapOfObjects, LoadLimits{Within: within, Saves: time.Hour})
			b.End()
			return ok
		}
		read(WorkingSet, 100, megabyte/2, 2e9)
		require.True(t, fits())
		read(WorkingSet, 100, megabyte/2, 250e6)
		read(Fault, 2000, 4096, 40e6)
		require.False(t, fits(), "large reads have met a cap, though faults are quick")
		time.Sleep(2 * streamMemory)
		require.True(t, fits())
	})
}

func TestLoadsAndPromisesCountEachOthersMemory(t *testing.T) {
	s := nodeForLoads(2 << 30)
	require.True(t, s.PromiseMemory("other", 400<<20))
	booked := tryAll(s, time.Hour)
	require.Len(t, booked, 2, "a quarter of the node stays free")
	require.False(t, s.PromiseMemory("large", 1200<<20))
	booked[0].End()
	require.True(t, s.PromiseMemory("large", 1200<<20))
}
