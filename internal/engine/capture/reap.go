package capture

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/wait"
)

const reapInterval = 20 * time.Millisecond

// reapMeanwhile reaps a process's dead threads for the tracing thread, which may be stuck: an exec kills
// the other threads and waits until the traced ones are reaped, and PTRACE_SEIZE waits for the exec.
func reapMeanwhile(pid int) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for wait.For(ctx, reapInterval) {
			tids, _ := proc.List(pid, "task") // none if it is gone
			for _, tid := range tids {
				if tid != pid && hasDied(tid) {
					_, _ = unix.Wait4(tid, nil, unix.WALL|unix.WNOHANG, nil) // fails unless the node traces it
				}
			}
		}
	}()
	return stop
}
