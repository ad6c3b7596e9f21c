package ops

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func workerBoots(c *harness.Cluster) int {
	log, _ := c.Command("logs", "hello", "-n", "1000").Output()
	return strings.Count(string(log), "worker booted")
}

func nodeWithAWorker(t *testing.T) *harness.Cluster {
	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true})
	c.Deploy("hello", workerApp(t))
	c.Eventually("the worker runs", func() bool { return workerBoots(c) == 1 })
	return c
}

func TestWorkersBootAfterACrashThoughATunnelComesFirst(t *testing.T) {
	t.Parallel()
	c := nodeWithAWorker(t)
	c.Restart(c.Nodes[0])
	c.SQL("hello", "SELECT 1")
	c.Eventually("the worker runs again", func() bool { return workerBoots(c) == 2 })
}

func TestWorkersBootAfterACrashAtTheEndOfARewind(t *testing.T) {
	t.Parallel()
	c := nodeWithAWorker(t)
	c.Tidewell("mark", "hello", "then")
	sealed := c.Arm(c.Nodes[0], "sleep.sealed", "kill")
	_ = c.Command("rewind", "hello", "--to", "then", "--yes").Run()
	sealed.Await()
	c.Restart(c.Nodes[0])
	c.Eventually("the worker runs again", func() bool { return workerBoots(c) == 2 })
}

func TestACrashBootsAReleaseWithoutAStartOnlyOnceItHasRun(t *testing.T) {
	t.Parallel()
	c := nodeWithAWorker(t)
	c.Deploy("hello", workerApp(t), "--no-start")
	c.SQL("hello", "CREATE TABLE half_imported ()")
	c.Restart(c.Nodes[0])
	time.Sleep(13 * time.Second) // a node looks for stranded workers every 10 s
	require.Equal(t, 1, workerBoots(c))

	c.GetPatiently(c.Live(), "hello", "/")
	c.Eventually("the request has booted the worker", func() bool { return workerBoots(c) == 2 })
	c.Restart(c.Nodes[0])
	c.Eventually("the worker runs again", func() bool { return workerBoots(c) == 3 })
}
