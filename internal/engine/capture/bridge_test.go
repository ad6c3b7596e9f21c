package capture_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/image"
)

func TestAProgramTellsTheTimeAcrossSeveralBridges(t *testing.T) {
	part := capturetest.Boot(t, "/", compile(t, "vdso"))
	require.Equal(t, "ready", part.Line())
	check := func(wantBridged int) {
		var seconds int64
		var childStatus, bridged int
		before := time.Now().Unix()
		_, err := fmt.Sscan(part.Ask("now"), &seconds, &childStatus, &bridged)
		require.NoError(t, err)
		require.True(t, before <= seconds && seconds <= time.Now().Unix(), seconds)
		require.Equal(t, [2]int{0, wantBridged}, [2]int{childStatus, bridged})
	}
	part.Cycle()
	check(0)
	for range 3 {
		part.Sleep()
		capture.ChangeVDSO(t)
		part.Wake()
		check(1)
		part.Cycle()
		check(1)
	}
}

func TestAThreadThatASignalInterruptedInTheVDSOIsNotBridged(t *testing.T) {
	for _, stack := range []string{"same-stack", "own-stack"} {
		t.Run(stack, func(t *testing.T) {
			part := capturetest.Boot(t, "/", compile(t, "vdso"), stack)
			require.Equal(t, "ready", part.Line())
			part.Cycle()
			part.Sleep()
			capture.ChangeVDSO(t)
			err := failedRestore(t, part, part.RestoreOptions())
			require.ErrorIs(t, err, image.ErrUnusable)
			require.ErrorContains(t, err, "a signal has interrupted thread")
		})
	}
}
