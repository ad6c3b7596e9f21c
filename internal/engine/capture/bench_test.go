package capture_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/stub/stubtest"
)

// cpuTime includes the children that have been reaped.
func cpuTime(b *testing.B) (total time.Duration) {
	for _, who := range []int{unix.RUSAGE_SELF, unix.RUSAGE_CHILDREN} {
		var usage unix.Rusage
		require.NoError(b, unix.Getrusage(who, &usage))
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return total
}

// benchmarkCycles reports the median of each phase of a wake and a sleep, in
// milliseconds. "dry-cpu" is the CPU time of a tree that is rebuilt and discarded.
func benchmarkCycles(b *testing.B, part *capturetest.Part, request func()) {
	phases := map[string][]time.Duration{}
	timed := func(phase string, step func()) {
		began := time.Now()
		step()
		phases[phase] = append(phases[phase], time.Since(began))
	}
	part.Sleep()
	for range 3 { // learn the working set
		part.Wake()
		request()
		part.Sleep()
	}
	for b.Loop() {
		init, before := stubtest.Start(b, stub.Options{}), cpuTime(b)
		_, err := part.Restore(init, part.RestoreOptions())
		require.NoError(b, err)
		part.Kill()
		phases["dry-cpu"] = append(phases["dry-cpu"], cpuTime(b)-before)

		init = stubtest.Start(b, stub.Options{})
		var resume func()
		timed("restore", func() {
			restored, err := part.Restore(init, part.RestoreOptions())
			require.NoError(b, err)
			resume = restored.Resume
		})
		timed("answer", func() { resume(); request() })
		var save func()
		timed("freeze", func() {
			frozen := part.Freeze()
			save = func() { require.NoError(b, part.Save(frozen)) }
		})
		timed("save", save)
		timed("kill", part.Kill)
		require.NoError(b, image.Prune(part.Dir, image.Options{}, part.Ref))
	}
	reportMedians(b, phases)
}

func reportMedians(b *testing.B, phases map[string][]time.Duration) {
	for phase, times := range phases {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, phase)
	}
	b.ReportMetric(0, "ns/op")
}

func BenchmarkNode1GB(b *testing.B) {
	part := bootNode(b, 1024)
	benchmarkCycles(b, part, func() { part.Ask("count") })
}

func BenchmarkRedis(b *testing.B) {
	part, client := bootRedis(b)
	require.NoError(b, client.Do(b.Context(), "DEBUG", "POPULATE", 100000, "key", 1000).Err())
	benchmarkCycles(b, part, func() { require.NoError(b, client.Get(b.Context(), "key:7").Err()) })
}

func BenchmarkPostgres(b *testing.B) {
	db := bootPostgres(b)
	db.tool(b, "pgbench", "--initialize", "--quiet")
	benchmarkCycles(b, db.Part, func() {
		conn := db.connect(b)
		_, err := conn.Exec(b.Context(), "UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid = 7")
		require.NoError(b, err)
		require.NoError(b, conn.Close(b.Context()))
	})
}

// BenchmarkSurvey reports, in milliseconds, the medians of clearing the marks and of a survey's
// pause, and the median and the longest that a request which cuts a survey short has to wait.
func BenchmarkSurvey(b *testing.B) {
	for name, heapMB := range map[string]int{"Node64MB": 64, "Node1GB": 1024} {
		b.Run(name, func(b *testing.B) {
			part := bootNode(b, heapMB)
			var clears, surveys, waits []time.Duration
			for b.Loop() {
				began := time.Now()
				part.Usage.Forget()
				clears = append(clears, time.Since(began))
				part.Ask("sample")
				began = time.Now()
				require.NoError(b, part.Survey(b.Context()))
				took := time.Since(began)

				request := time.Now().Add(rand.N(took))
				ctx, cancel := context.WithDeadline(b.Context(), request)
				_ = part.Survey(ctx) // most are cut short
				surveys, waits = append(surveys, took), append(waits, max(time.Since(request), 0))
				cancel()
			}
			reportMedians(b, map[string][]time.Duration{"clear": clears, "survey": surveys, "wait": waits, "longest-wait": {slices.Max(waits)}})
		})
	}
}
