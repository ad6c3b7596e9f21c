//go:build long

package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// The releases are in the node's log, and in no checkpoint.
func TestANodeThatWasKilledMakesUpAMissedCall(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	folder := harness.NodeApp(t, nil)
	c.Deploy("hello", folder, "--cron", "0 0 1 1 * /?former")
	due := time.Now().UTC().Add(90 * time.Second).Truncate(time.Minute)
	c.Deploy("hello", folder, "--cron", due.Format("4 15 * * *")+" /?missed")
	c.Nodes[0].Kill()
	require.True(t, time.Now().Before(due))
	time.Sleep(time.Until(due))
	c.Restart(c.Nodes...)
	awaitLog(c, "hello", "/?missed")
}

func TestANodeThatWasPausedMakesUpAMissedCall(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	due := time.Now().UTC().Add(150 * time.Second).Truncate(time.Minute)
	c.Deploy("hello", harness.NodeApp(t, nil), "--cron", due.Format("4 15 * * *")+" /?missed")
	c.Nodes[0].Signal(syscall.SIGSTOP)
	time.Sleep(time.Until(due) + time.Second) // so the minute before it passes too
	c.Nodes[0].Signal(syscall.SIGCONT)
	awaitLog(c, "hello", "/?missed")
}
