package pager_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/image"
)

func TestAChainOfFaultsGoesOnBesideACopyThatHasStalled(t *testing.T) {
	t.Parallel()
	s := boot(t, compile(t, "chain"), "64")
	s.Sleep()
	passes := func(seed int) bool {
		require.NoError(t, wakeWith(t, s.Part, func(*capture.RestoreOptions) {}))
		defer s.Kill() // the next wake is of the same image
		if !s.Pager.CanLog() {
			t.Skip("this kernel cannot log a thread's faults")
		}
		s.Ask(fmt.Sprint(seed, " 100"))
		before, goOn := s.Pager.Stats().Faults, s.Pager.StallCopy()
		s.Send(fmt.Sprint(seed+1, " 100"))
		passed := false
		for began := time.Now(); !passed && time.Since(began) < time.Second; time.Sleep(time.Millisecond) {
			passed = s.Pager.Stats().Faults >= before+2
		}
		goOn()
		require.NotEmpty(t, s.Line(), "it ends if a page is wrong")
		require.Eventually(t, func() bool { return s.Pager.Logs() == 0 }, time.Minute, 10*time.Millisecond, "no log stays")
		return passed
	}
	passed := false
	for seed, deadline := 1, time.Now().Add(2*time.Minute); !passed && time.Now().Before(deadline); seed += 2 { // on a busy machine the log may be over
		passed = passes(seed)
	}
	require.True(t, passed)
}

func TestAnUnreadFaultWhoseReadHangsLeavesAWorkerForOtherThreads(t *testing.T) {
	t.Parallel()
	s, standby := boot(t, compile(t, "chain"), "64"), t.TempDir()
	s.Sleep()
	require.NoError(t, os.CopyFS(standby, os.DirFS(s.Dir)))
	hangsUnread := func(seed int) bool {
		require.NoError(t, os.RemoveAll(s.Dir))
		require.NoError(t, os.CopyFS(s.Dir, os.DirFS(standby)))
		var hangs atomic.Bool
		hanging, endHang := context.WithCancel(t.Context())
		require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) {
			o.Image.FetchBlock = func(ctx context.Context, ref image.Ref, id image.BlockID) ([]byte, error) {
				hangs.Store(true)
				<-hanging.Done()
				return image.ReadBlock(ctx, standby, ref, id)
			}
		}))
		defer s.Kill()
		defer endHang()
		if !s.Pager.CanLog() {
			t.Skip("this kernel cannot log a thread's faults")
		}
		s.Ask(fmt.Sprint(seed, " 100"))
		defer s.Pager.StallCopy()()
		layers, _ := filepath.Glob(filepath.Join(s.Dir, "*.layer"))
		for _, layer := range layers {
			require.NoError(t, os.Truncate(layer, 0))
		}
		s.Send(fmt.Sprint(seed+1, " 100"))
		for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(time.Millisecond) {
			if hangs.Load() && s.Pager.Serving() > 1 {
				return true
			}
		}
		return false
	}
	passed := false
	for seed, deadline := 1, time.Now().Add(2*time.Minute); !passed && time.Now().Before(deadline); seed += 2 { // on a busy machine the log may be over
		passed = hangsUnread(seed)
	}
	require.True(t, passed)
}

func TestADamagedPageThatAThreadWasRefusedKillsNobody(t *testing.T) {
	t.Parallel()
	s, standby := boot(t, compile(t, "guarded")), t.TempDir()
	s.Sleep()
	require.NoError(t, os.CopyFS(standby, os.DirFS(s.Dir)))
	isGlimpsed := func(seed int) bool {
		require.NoError(t, os.RemoveAll(s.Dir))
		require.NoError(t, os.CopyFS(s.Dir, os.DirFS(standby)))
		var lost, wanted atomic.Bool
		require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) {
			o.Image.FetchBlock = func(ctx context.Context, ref image.Ref, id image.BlockID) ([]byte, error) {
				if lost.Load() {
					wanted.Store(true)
					return nil, os.ErrNotExist
				}
				return image.ReadBlock(ctx, standby, ref, id)
			}
		}))
		defer s.Kill()
		if !s.Pager.CanLog() {
			t.Skip("this kernel cannot log a thread's faults")
		}
		require.Equal(t, "ok", s.Ask(fmt.Sprint(seed, " 100")))
		require.Equal(t, "ok", s.Ask("0 0"))
		layers, _ := filepath.Glob(filepath.Join(s.Dir, "*.layer"))
		for _, layer := range layers {
			require.NoError(t, os.Truncate(layer, 0))
		}
		lost.Store(true)
		s.Pager.ServeBesideACopy(200 * time.Millisecond)
		lost.Store(false)
		require.NoError(t, s.Pager.Err())
		require.Equal(t, "ok", s.Ask(fmt.Sprint(seed+1, " 100")))
		return wanted.Load()
	}
	glimpsed := false
	for seed, deadline := 1, time.Now().Add(2*time.Minute); !glimpsed && time.Now().Before(deadline); seed += 2 { // on a busy machine the log may be over
		glimpsed = isGlimpsed(seed)
	}
	require.True(t, glimpsed)
}

// A fault that a signal withdraws leaves an event next in line, however recently the kernel has said that there is none.
func TestNoEventIsReadBesideACopyThatHasStalled(t *testing.T) {
	t.Parallel()
	const address, pages = 0x310000000000, 384
	program := compile(t, "late")
	for _, call := range []string{"madvise", "mremap", "fork"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			s := boot(t, program, call)
			s.Sleep()
			require.NoError(t, wakeWith(t, s.Part, func(*capture.RestoreOptions) {}))
			s.Pager.CopyAfterStalls(address, pages, 500*time.Microsecond)
			defer s.Pager.WakeInVain()()
			require.Equal(t, "ok", s.Ask(""), "the pager: %v", s.Pager.Err())
		})
	}
}
