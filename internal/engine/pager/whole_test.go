package pager_test

import (
	"context"
	"errors"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/proc"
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
	for name, adjust := range map[string]func(*capture.RestoreOptions){
		"all is well":       func(o *capture.RestoreOptions) { o.Image = nodeWith(512) },
		"no time":           func(o *capture.RestoreOptions) { o.WholeWithin = time.Millisecond },
		"a full node":       func(o *capture.RestoreOptions) { o.Image = nodeWith(384) },
		"near to its limit": func(o *capture.RestoreOptions) { o.MemoryBytes = (heapMegabytes + 4) * megabyte },
	} {
		s.Sleep()
		require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { withinAnHour(o); adjust(o) }))
		require.Equal(t, name == "all is well", s.Pager.PendingPages() == 0, name)
	}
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
			o.Allow = func(int64) error { return errors.New("there are no copies to make room for") }
		}))
		s.do("scan", 0, heapPages)
		s.do("write", seed, 100)
		require.Less(t, s.privateMegabytes(), heapMegabytes*5/4)
		require.Less(t, s.bytesOfSleep(), 2*megabyte)
	}
	s.Wake()
	s.do("scan", 0, heapPages)
}
