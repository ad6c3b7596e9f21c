package capture_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/damage/damagetest"
	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/stub/stubtest"
	"tidewell/internal/wait"
)

// Its image is spent by then, so there is no second try.
func TestAResumedTreeOutlastsAShortageOfDescriptors(t *testing.T) {
	part := capturetest.Boot(t, "/", "/bin/sh", "-c", "echo up; cat; exit")
	require.Equal(t, "up", part.Line())
	require.Equal(t, "before", part.Ask("before"))
	part.Sleep()
	restored, err := part.Restore(stubtest.Start(t, stub.Options{}), part.RestoreOptions())
	require.NoError(t, err)

	end := damagetest.LeaveDescriptors(t, 0)
	restored.Resume()
	restored.AwaitCatchUp(t.Context())
	end()

	<-restored.Unparked()
	require.False(t, wait.Closed(part.Init.Dying()), "it was killed")
	require.Equal(t, "after", part.Ask("after"))
}

func TestAShortageOfDescriptorsMakesNoThreadSeemDead(t *testing.T) {
	damagetest.LeaveDescriptors(t, 0)
	require.False(t, capture.HasDied(os.Getpid()))
}
