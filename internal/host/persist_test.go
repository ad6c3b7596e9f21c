package host

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/damage"
	"tidewell/internal/damage/damagetest"
)

// askWhileShort starts a part while the node has few descriptors. That may fail.
func (s *testStack) askWhileShort(part app.Part, left int) {
	defer damagetest.LeaveDescriptors(s.t, left)()
	ctx, cancel := context.WithTimeout(s.context(), 300*time.Millisecond)
	defer cancel()
	_ = s.Ensure(ctx, part)
}

func TestAShortageOfDescriptorsCostsNoImage(t *testing.T) {
	s := helloStack(t, Options{})
	s.visit()
	for i, left := range []int{0, 4, 8, 12, 16, 20, 26, 32, 40, 50, 65, 80} {
		s.sleep()
		s.askWhileShort(app.Web, left)
		require.Equal(t, visits{i + 2, i + 2, i + 2}, s.visit(), "with %d descriptors", left)
		s.requireOrigins(FromImage, FromImage, FromImage)
	}
}

func TestAShortageOfDescriptorsCostsNoSavedCache(t *testing.T) {
	s := puppetStack(t, Options{})
	s.spec.Renewing = func() bool { return true }
	s.restart()
	require.NoError(t, s.redis("SET", "key", "kept").Err())
	for _, left := range []int{0, 3, 6, 9, 12, 18} {
		require.True(t, s.sleep().Parts[app.Cache].DataOnly)
		s.askWhileShort(app.Cache, left)
		require.Equal(t, "kept", s.redis("GET", "key").Val(), "with %d descriptors", left)
	}
}

func TestAShortageOfDescriptorsAtACleanStopCostsNoKeys(t *testing.T) {
	s := puppetStack(t, Options{})
	require.NoError(t, s.redis("SET", "key", "kept").Err())
	cache := s.running()[app.Cache]
	time.AfterFunc(3*retryPause, damagetest.LeaveDescriptors(t, 0))
	cache.stop(RenewalNote)
	<-cache.gone
	require.Eventually(t, func() bool { return !damage.FewDescriptors() }, patience, retryPause)
	require.Equal(t, "kept", s.redis("GET", "key").Val())
}

func TestAReleaseThatIsOutOfReachCostsNoImage(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval("globalThis.mark = 7")
	dir, failure := s.spec.BundleDir, error(nil)
	s.spec.BundleDir, s.spec.FindBundle = "", func(context.Context) (string, error) { return dir, failure }
	for _, sleepsBetween := range []bool{false, true} {
		s.sleep()
		failure = errors.New("its replica does not answer")
		require.ErrorIs(t, s.Ensure(s.context(), app.Web), failure)
		if failure = nil; sleepsBetween {
			s.sleep()
		}
		require.Equal(t, "7", s.eval("globalThis.mark"))
	}
}

// The kernel tells of this shortage by a kill, and with no error.
func TestAShortageOfMemoryCostsNoImage(t *testing.T) {
	t.Parallel()
	s := helloStack(t, Options{})
	s.visit()
	volume, starved := s.spec.Volume, atomic.Int32{}
	s.spec.Volume = func(ctx context.Context, part app.Part, uid int) (string, error) { // the database's rebuild waits here
		if part == app.DB && starved.Add(1) <= leastTries {
			s.mu.Lock()
			for proc := range s.processes {
				for left := int64(64 << 20); left > 4096 && proc.cell.Allow(left-proc.Limits.MemoryBytes) == nil; {
					left -= left / 16
				}
			}
			s.mu.Unlock()
		}
		return volume(ctx, part, uid)
	}
	s.sleep()
	require.NoError(t, s.Ensure(s.context(), app.DB))
	require.Equal(t, FromImage, s.Parts()[app.DB].Origin, s.Parts()[app.DB].Note)
}
