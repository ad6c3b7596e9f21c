package host

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestPausesDoubleUpToALimit(t *testing.T) {
	var b backOff
	now, failure := time.Now(), errors.New("it exited")
	for _, seconds := range []time.Duration{0, 1, 2, 4, 8, 16, 30, 30} {
		b.fail(failure, now)
		if now = now.Add(seconds * time.Second); seconds > 0 {
			require.Equal(t, failure, b.err(now.Add(-time.Millisecond)))
		}
		require.NoError(t, b.err(now))
	}
}

func TestACommandAReleaseOrAMendEndsThePause(t *testing.T) {
	t.Parallel()
	s := helloStack(t, Options{})
	failure := errors.New("it exited")
	for _, mend := range []func(){
		func() { s.mustRun("true") },
		func() { s.SetRelease(s.spec.Release, s.spec.BundleDir) },
		func() { s.host.Mended(s.spec.Release.Bundle) },
	} {
		s.mu.Lock()
		s.parts[app.Web].backOff = backOff{failure: failure, until: time.Now().Add(time.Hour)}
		s.mu.Unlock()
		require.Equal(t, failure, s.Ensure(s.context(), app.Web))
		mend()
		require.NoError(t, s.Ensure(s.context(), app.Web))
		s.crash(app.Web)
	}
}

func TestThePlatformsFailuresMakeNoPause(t *testing.T) {
	t.Parallel()
	s := helloStack(t, Options{})
	failure, volume := errors.New("the disk is full"), s.spec.Volume
	var broken atomic.Value
	s.spec.Volume = func(ctx context.Context, part app.Part, uid int) (string, error) {
		if broken.Load() == part {
			return "", failure
		}
		return volume(ctx, part, uid)
	}
	s.restart()
	for _, part := range []app.Part{app.DB, app.Web} {
		broken.Store(part)
		for range 5 {
			require.ErrorIs(t, s.Ensure(s.context(), app.Web), failure)
		}
	}
	broken.Store(app.Part(""))
	require.NoError(t, s.Ensure(s.context(), app.Web))
}
