package machine

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAThrottleIsRemovedOnceItsLastProcessHasEnded(t *testing.T) {
	throttle, err := NewThrottle(newDisk(t).dir, 1<<30, 10000)
	require.NoError(t, err)
	straggler := exec.Command("sleep", "0.3")
	require.NoError(t, throttle.Inside(straggler.Start))
	require.NoError(t, throttle.Remove())
	require.NoError(t, straggler.Wait())
	require.NoDirExists(t, throttle.dir)
}
