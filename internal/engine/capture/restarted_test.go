package capture_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var restartedWays = strings.Fields("poll nanosleep sleep usleep futex inline-poll inline-usleep inline-clock")

func TestAWaitThatIsFrozenAsTheKernelRestartsItGoesOn(t *testing.T) {
	t.Parallel()
	part := bootReady(t, append([]string{compile(t, "waits")}, restartedWays...)...)
	stopInRestart := func() {
		for _, signal := range []unix.Signal{unix.SIGCONT, unix.SIGSTOP, unix.SIGCONT, unix.SIGSTOP} {
			require.NoError(t, part.Init.Signal(signal))
			awaitState(t, part, map[unix.Signal]string{unix.SIGCONT: "S", unix.SIGSTOP: "T"}[signal])
		}
	}
	stopInRestart()
	part.Freeze().Thaw()
	for range 20 {
		stopInRestart()
		require.NoError(t, part.Init.Signal(unix.SIGCONT))
		part.Cycle() // which finds some threads on their way back
		require.Empty(t, part.Ask(""))
	}
	oversleep(t, part, 2*time.Hour)
	require.ElementsMatch(t, restartedWays, strings.Fields(part.Ask("")))
}
