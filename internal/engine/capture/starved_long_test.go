//go:build long

package capture_test

import (
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/proc"
	"tidewell/internal/known"
)

func TestAProgramThatIsStarvedOfProcessorTimeCanBeFrozen(t *testing.T) {
	part := bootReady(t, "/bin/sh", "-c", "echo ready; read line; while :; do :; done")
	frozen := part.Freeze()
	pid := frozen.PIDs()[0]
	frozen.Thaw()
	var all, one unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(pid, &all))
	processor := 0
	for !all.IsSet(processor) {
		processor++
	}
	one.Set(processor)
	require.NoError(t, unix.SchedSetaffinity(pid, &one))
	require.NoError(t, unix.SchedSetAttr(pid, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0))
	_ = os.WriteFile(proc.Path(pid, "autogroup"), []byte("19"), 0) // on a kernel that shares by session
	for range 32 {
		rival := exec.CommandContext(t.Context(), "taskset", "-c", strconv.Itoa(processor), "sh", "-c", "while :; do :; done")
		rival.SysProcAttr = &unix.SysProcAttr{Setsid: true, Pdeathsig: unix.SIGKILL}
		require.NoError(t, rival.Start())
		t.Cleanup(func() { _ = rival.Wait() })
	}
	part.Send("")
	known.Bug(t, "starved-node-sleeps-late", func(check known.T) {
		for range 20 {
			time.Sleep(200 * time.Millisecond) // in which it uses up its turn
			frozen, err := capture.Freeze(t.Context(), part.Init, nil)
			require.NoError(check, err)
			frozen.Thaw()
		}
	})
}
