package pager_test

import (
	"bytes"
	"context"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/stub/stubtest"
	"tidewell/internal/pace"
)

func withinAnHour(o *capture.RestoreOptions) { o.WholeWithin = time.Hour }

func TestAWholeTreeNeedsNoPagerAndStillSavesOnlyWhatChanged(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.Sleep()
	for seed := range 3 {
		require.NoError(t, wakeWith(t, s.Part, withinAnHour))
		goOn := s.Pager.Stall()
		s.do("scan", 0, heapPages)
		s.do("write", seed, 100)
		goOn()
		if seed == 1 {
			s.do("share", 0, 0) // a fork that lives on is not stored anew
		}
		require.Less(t, s.bytesOfSleep(), 2*megabyte)
	}
	s.Wake()
	s.do("scan", 0, heapPages)
}

func TestATreeIsLoadedWholeOnlyIfItFits(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	nodeWith := func(free int64) image.Options {
		return image.Options{Pace: pace.New(pace.Options{FreeMemory: func() (_, _ int64) { return free * megabyte, 1024 * megabyte }})}
	}
	afterRead := func(megabytes int) image.Options { // which takes at least 200 ms
		node := nodeWith(512)
		done, err := node.Pace.IO(t.Context(), pace.WorkingSet, "other", megabytes*megabyte)
		require.NoError(t, err)
		defer done()
		time.Sleep(200 * time.Millisecond)
		return node
	}
	for name, adjust := range map[string]func(*capture.RestoreOptions){
		"all is well":       func(o *capture.RestoreOptions) { o.Image = nodeWith(512) },
		"no time":           func(o *capture.RestoreOptions) { o.WholeWithin = time.Millisecond },
		"a full node":       func(o *capture.RestoreOptions) { o.Image = nodeWith(384) },
		"a stalled read":    func(o *capture.RestoreOptions) { o.Image = afterRead(1) },
		"a capped disk":     func(o *capture.RestoreOptions) { o.Image = afterRead(40) },
		"near to its limit": func(o *capture.RestoreOptions) { o.MemoryBytes = (heapMegabytes + 4) * megabyte },
	} {
		s.Sleep()
		require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { withinAnHour(o); adjust(o) }))
		require.Equal(t, name == "all is well" || name == "a stalled read", s.Pager.IsWhole(), name)
	}
}

func TestACappedDiskLoadsASmallTreeWholeUnlessItIsFailing(t *testing.T) {
	t.Parallel()
	s := boot(t, compile(t, "heap"), "3")
	isWholeAfter := func(read time.Duration) bool {
		node := pace.New(pace.Options{Pressure: func() float64 { return 0 }})
		for range 32 { // a single slow read would be a stall, which says nothing of the disk
			done, err := node.IO(t.Context(), pace.WorkingSet, "other", megabyte)
			require.NoError(t, err)
			time.Sleep(read / 32)
			done()
		}
		require.True(t, node.Prices().Capped)
		s.Sleep()
		require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { o.WholeWithin, o.Image.Pace = time.Microsecond, node }))
		s.do("scan", 0, 3*megabyte/image.PageSize)
		return s.Pager.IsWhole()
	}
	require.True(t, isWholeAfter(100*time.Millisecond))
	require.False(t, isWholeAfter(4*time.Second))
}

func TestATreeIsLoadedWholeOnlyWhileItsWakesHaveShownThatPagingIsDear(t *testing.T) {
	t.Parallel()
	const pages = 4 * megabyte / image.PageSize
	s := boot(t, compile(t, "heap"), "4")
	wakesWhole := func() bool {
		s.Sleep()
		require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { o.WholeWithin = time.Microsecond }))
		return s.Pager.IsWhole()
	}
	require.False(t, wakesWhole(), "the guess is that paging is cheap")
	for route := range 3 {
		s.cycleOffTheClock()
		s.do("read", route+1, pages/16)
	}
	require.True(t, wakesWhole())
	for wakes := 0; wakesWhole(); wakes++ {
		require.Less(t, wakes, 30, "that is forgotten")
	}
	s.do("scan", 0, pages)
}

func TestAWholeLoadFetchesADamagedPage(t *testing.T) {
	t.Parallel()
	s, standby := bootHeap(t), t.TempDir()
	s.Sleep()
	require.NoError(t, os.CopyFS(standby, os.DirFS(s.Dir)))
	s.damageHeap()
	require.ErrorIs(t, wakeWith(t, s.Part, withinAnHour), pager.ErrNotWhole)
	require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) {
		withinAnHour(o)
		o.Image.FetchBlock = func(ctx context.Context, ref image.Ref, id image.BlockID) ([]byte, error) {
			return image.ReadBlock(ctx, standby, ref, id)
		}
	}))
	s.do("scan", 0, heapPages)
}

func TestAWholeLoadGivesWayRatherThanFetchAWholeLayer(t *testing.T) {
	t.Parallel()
	s, standby := bootHeap(t), t.TempDir()
	s.Sleep()
	require.NoError(t, os.CopyFS(standby, os.DirFS(s.Dir)))
	for path, size := range s.files() {
		if strings.HasSuffix(path, ".layer") {
			require.NoError(t, os.WriteFile(path, make([]byte, size), 0o600))
		}
	}
	var fetched atomic.Int64
	healing := func(o *capture.RestoreOptions) {
		o.Image.FetchBlock = func(ctx context.Context, ref image.Ref, id image.BlockID) ([]byte, error) {
			fetched.Add(1)
			return image.ReadBlock(ctx, standby, ref, id)
		}
	}
	require.ErrorIs(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { withinAnHour(o); healing(o) }), pager.ErrNotWhole)
	require.Less(t, fetched.Load(), int64(heapPages/8))
	require.NoError(t, wakeWith(t, s.Part, healing))
	s.do("read", 1, 20)
}

func TestAPageThatIsReadFromOutsideBeforeItIsLoadedGetsItsContent(t *testing.T) {
	t.Parallel()
	s, standby := bootHeap(t), t.TempDir()
	arguments := func(init *stub.Init) string {
		text, _ := proc.Read(childOf(init.PID()), "cmdline")
		return text
	}
	want := arguments(s.Init)
	s.Sleep()
	require.NoError(t, os.CopyFS(standby, os.DirFS(s.Dir)))
	for path := range s.files() { // the last block is the top of the stack, and its fetch holds it back
		if content, _ := os.ReadFile(path); strings.HasSuffix(path, ".layer") {
			content[len(bytes.TrimRight(content, "\x00"))-1] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	init, opts, sawZeros := stubtest.Start(t, stub.Options{}), s.RestoreOptions(), false
	withinAnHour(&opts)
	opts.Image.FetchBlock = func(_ context.Context, ref image.Ref, id image.BlockID) ([]byte, error) {
		sawZeros = assert.Eventually(t, func() bool { return arguments(init) == string(make([]byte, len(want))) }, time.Minute, time.Millisecond)
		return image.ReadBlock(t.Context(), standby, ref, id)
	}
	restored, err := s.Restore(init, opts)
	require.NoError(t, err)
	restored.Resume()
	require.True(t, sawZeros)
	require.Equal(t, want, arguments(init))
	s.Cycle()
	s.do("scan", 0, heapPages)
	require.Equal(t, want, arguments(s.Init))
}

func TestACopyThatComesAfterAWholeLoadLeavesTheProgramsWrites(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.Sleep()
	require.NoError(t, wakeWith(t, s.Part, withinAnHour))
	s.do("write", 1, 1000)
	require.NoError(t, s.Pager.CopyLate())
	require.Greater(t, s.bytesOfSleep(), 3*megabyte)
}

// privateMegabytes is the memory of the tree's processes, with what they share counted once.
func (s *subject) privateMegabytes() (megabytes int) {
	for pid := childOf(s.Init.PID()); pid != 0; pid = childOf(pid) {
		rollup, err := proc.Read(pid, "smaps_rollup")
		require.NoError(s.t, err)
		_, line, _ := strings.Cut(rollup, "Pss_Anon:")
		kilobytes, err := strconv.Atoi(strings.Fields(line)[0])
		require.NoError(s.t, err)
		megabytes += kilobytes >> 10
	}
	return megabytes
}

func TestAForkSharesItsParentsPagesAgainAfterAWholeLoad(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.do("share", 0, 0)
	s.do("write", 1, 500)
	s.do("hoard", 0, 500)
	s.Sleep()
	for seed := range 3 {
		s.MemoryBytes = heapMegabytes * megabyte * 3 / 2
		require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) {
			withinAnHour(o)
			o.Allow = func(extraBytes int64) error {
				assert.Less(t, extraBytes, int64(heapMegabytes*megabyte/4), "inherited pages are no copies")
				return nil
			}
		}))
		s.do("scan", 0, heapPages)
		s.do("write", seed, 100)
		require.True(t, s.Pager.IsWhole(), "only with sharing does it fit its limit")
		require.Less(t, s.privateMegabytes(), heapMegabytes*5/4)
		require.Less(t, s.bytesOfSleep(), 2*megabyte)
	}
	s.Wake()
	s.do("scan", 0, heapPages)
}

func TestATreeWhoseWorkingSetIsMostOfItIsLoadedWholeHoweverLongThatTakes(t *testing.T) {
	t.Parallel()
	s := boot(t, compile(t, "heap"), "8")
	s.do("scan", 0, 8*megabyte/image.PageSize)
	require.NoError(t, s.Survey(t.Context()))
	s.Sleep()
	require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { o.WholeWithin = time.Nanosecond }))
	require.True(t, s.Pager.IsWhole())
}

// Only a parent's own children inherit its pages.
func TestAGrandchildsCopyIsAllowedForBesideInheritedPages(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.do("share", 0, 0)
	s.do("share", 0, 0)
	s.Sleep()
	s.MemoryBytes = heapMegabytes * megabyte * 3 / 2
	var allowed atomic.Int64
	require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) {
		withinAnHour(o)
		o.Allow = func(extraBytes int64) error { allowed.Store(extraBytes); return nil }
	}))
	require.True(t, s.Pager.IsWhole())
	require.InDelta(t, s.privateMegabytes()-heapMegabytes, allowed.Load()/megabyte, heapMegabytes/4)
	s.do("scan", 0, heapPages)
}

func TestCopiesThatAFullNodeHasNoRoomForAreLeftToPaging(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.do("share", 0, 0)
	roomForOne := func(o *capture.RestoreOptions) {
		withinAnHour(o)
		o.Image.Pace = pace.New(pace.Options{FreeMemory: func() (_, _ int64) { return 512 * megabyte, 1024 * megabyte }})
	}
	s.Sleep()
	require.NoError(t, wakeWith(t, s.Part, roomForOne))
	require.True(t, s.Pager.IsWhole(), "a child inherits")
	s.do("crew", 0, 3)
	s.Sleep()
	require.ErrorIs(t, wakeWith(t, s.Part, roomForOne), pager.ErrNotWhole)
	s.Wake()
	s.do("read", 1, 20)
}
