// Package faults breaks real clusters at chosen steps, and checks the promises afterwards.
package faults

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
	"time"

	"tidewell/test/harness"
)

func TestMain(m *testing.M) {
	// The tests spend half their time waiting for nodes, so two cores can carry four.
	_ = flag.Set("test.parallel", strconv.Itoa(min(2*runtime.NumCPU(), 8))) // a flag that is given overrides this
	harness.Main(m)
}

// The deadlines that the promises name. No other wait is timed.
const (
	refusalDeadline  = 5 * time.Second
	takeoverDeadline = 10 * time.Second
)

// The failpoints of each operation, in order.
var (
	sleepSteps = []string{
		"sleep.freezing", "sleep.frozen", "sleep.flushed", "saved.app", "saved.db", "saved.cache",
		"sleep.saved", "sleep.sealing", "sleep.proposed", "sleep.sealed",
	}
	bootSteps   = []string{"boot.db", "boot.cache", "boot.app"}
	deploySteps = []string{"deploy.tried", "deploy.committed"}
)

func startCluster(t *testing.T, nodeFlags ...string) *harness.Cluster {
	t.Helper()
	return harness.Start(t, harness.Options{Faults: true, NodeFlags: nodeFlags})
}

// inBackground starts a call that a fault will interrupt, and returns a function that waits for its result.
func inBackground[T any](call func() T) func() T {
	result := make(chan T, 1)
	go func() { result <- call() }()
	return func() T { return <-result }
}
