package pager_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/urgent"
	"tidewell/internal/pace"
)

func canSpin() bool {
	return runtime.NumCPU() > 2 && stub.OnOwnThread(func() error {
		thread, err := urgent.Begin()
		thread.End()
		return err
	}) == nil
}

func TestAChainOfFaultsKeepsItsWorkerUnlessProcessorsAreShort(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.Sleep()
	followed := func(node *pace.Scheduler) bool {
		require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) { o.Image.Pace = node }))
		defer s.Kill() // the next wake is of the same image
		s.do("read", 1, 200)
		s.do("fork", 2, 200) // after a pause, and with an event
		return s.Pager.FollowedFaults() > 0
	}
	spun := followed(nil)
	for deadline := time.Now().Add(time.Minute); !spun && canSpin() && time.Now().Before(deadline); { // other tests may have had the spinners
		spun = followed(nil)
	}
	require.Equal(t, canSpin(), spun)
	require.False(t, followed(pace.New(pace.Options{Pressure: func() float64 { return 0.5 }})))
}
