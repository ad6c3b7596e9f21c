package pager_test

import (
	"context"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture"
)

func cpuTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// keepBusy starts that many threads of the node's own, and that many other programs.
func keepBusy(b *testing.B, threads, programs int) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var running sync.WaitGroup
	for range threads {
		running.Go(func() {
			for work := make([]byte, 64<<10); ctx.Err() == nil; {
				work[0] = byte(xxh3.Hash(work))
			}
		})
	}
	for range programs {
		cmd := exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
		cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		require.NoError(b, cmd.Start())
		running.Go(func() { _ = cmd.Wait() })
	}
	return func() {
		cancel()
		running.Wait()
	}
}

// BenchmarkChain times serial faults on random pages of a freshly woken 1 GB heap: on idle
// cores, and with two threads for each core, of the node's own or of other programs.
func BenchmarkChain(b *testing.B) {
	const faults = 400
	cores := runtime.NumCPU()
	s := boot(b, compile(b, "chain"), "1024")
	s.Sleep()
	seed := 0
	for _, load := range []struct {
		name              string
		threads, programs int
	}{{"idle", 0, 0}, {"node", 2 * cores, 0}, {"others", 0, 2 * cores}} {
		b.Run(load.name, func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4 * cores)) // as a node does
			var micros []float64
			var sum float64
			var cpu time.Duration
			for b.Loop() {
				require.NoError(b, wakeWith(b, s.Part, func(*capture.RestoreOptions) {}))
				s.Ask("0 0")
				stop := keepBusy(b, load.threads, load.programs)
				time.Sleep(30 * time.Millisecond) // they spread over the cores
				seed++
				cpu -= cpuTime(b)
				answer := s.Ask(fmt.Sprint(seed, " ", faults))
				cpu += cpuTime(b)
				stop()
				for word := range strings.FieldsSeq(answer) {
					nanos, err := strconv.ParseFloat(word, 64)
					require.NoError(b, err)
					micros, sum = append(micros, nanos/1000), sum+nanos/1000
				}
				s.Kill() // the next wake is of the same image
			}
			slices.Sort(micros)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(sum/float64(len(micros)), "mean-µs")
			b.ReportMetric(micros[len(micros)/2], "p50-µs")
			b.ReportMetric(micros[len(micros)*99/100], "p99-µs")
			if load.threads == 0 {
				b.ReportMetric(float64(cpu.Microseconds())/float64(len(micros)), "node-cpu-µs")
			}
		})
	}
}
