//go:build long

package faults

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
)

// A busy host takes the home's processors away for a moment, twice a second. That does not excuse its disk.
func TestThrottledDiskOnAHomeWithHitches(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	slow, via := c.Nodes[0], c.Nodes[1]
	a := deployTenant(t, c, "tally", slow)
	stop := a.keepWriting(slices.Repeat([]*dev.Node{via}, 32)...)
	trap, began := c.Arm(slow, "log.sync", "delay 100ms"), time.Now()
	for time.Since(began) < takeoverDeadline && a.owner() == slow {
		slow.Signal(syscall.SIGSTOP)
		wait.For(t.Context(), 100*time.Millisecond)
		slow.Signal(syscall.SIGCONT)
		wait.For(t.Context(), 400*time.Millisecond)
	}
	stop()
	a.readSince(began, via)
	trap.Release()
}
