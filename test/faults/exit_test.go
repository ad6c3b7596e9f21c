package faults

import (
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// idleThreadsOf returns the processors to which a process has tied threads of idle priority.
func idleThreadsOf(t *testing.T, pid int) (processors []int) {
	threads, err := proc.List(pid, "task")
	require.NoError(t, err)
	for _, thread := range threads {
		var tied unix.CPUSet
		if now, err := unix.SchedGetAttr(thread, 0); err != nil || now.Policy != unix.SCHED_IDLE || unix.SchedGetaffinity(thread, &tied) != nil {
			continue
		}
		processor := 0
		for !tied.IsSet(processor) {
			processor++
		}
		processors = append(processors, processor)
	}
	return processors
}

func TestAKilledNodeEndsThoughItsIdleThreadsHaveNoProcessor(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home := c.Nodes[0]
	a := deployTenant(t, c, "tally", home)
	a.sleep()
	before := a.writeAndRead(home)
	processors := idleThreadsOf(t, home.PID)
	require.NotEmpty(t, processors, "a wake has chains of faults")
	var rivals []*exec.Cmd
	for _, processor := range processors {
		rival := exec.CommandContext(t.Context(), "taskset", "-c", strconv.Itoa(processor), "sh", "-c", "echo; while :; do :; done")
		running, _ := rival.StdoutPipe()
		require.NoError(t, rival.Start())
		_, _ = running.Read(make([]byte, 1))
		rivals = append(rivals, rival)
	}
	home.Signal(syscall.SIGKILL)
	select {
	case <-home.Exited():
	case <-time.After(5 * time.Second):
		t.Error("the node still holds its ports")
	}
	for _, rival := range rivals {
		_ = rival.Process.Kill()
		_ = rival.Wait()
	}
	<-home.Exited()
	a.Restart(home)
	require.Equal(t, before.Rows, a.read(home).Rows)
}
