package pager_test

import (
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/pager"
	"tidewell/internal/pace"
)

// BenchmarkNode times what follows the wake of a 1 GB Node heap. Each round is four wakes:
// two usual ones, one whose request is new, and one that ends in a full collection.
func BenchmarkNode(b *testing.B) {
	node, err := exec.LookPath("node")
	require.NoError(b, err)
	dir := capturetest.Folder(b)
	require.NoError(b, os.CopyFS(dir, os.DirFS("testdata")))
	s := boot(b, node, "--expose-gc", "--no-memory-reducer", "--max-old-space-size=2048", filepath.Join(dir, "heap.js"), "1024")
	samples := map[string][]float64{}
	timed := func(name string, step func()) {
		began := time.Now()
		step()
		samples[name+"-ms"] = append(samples[name+"-ms"], time.Since(began).Seconds()*1000)
	}
	seed := 0
	click := func(fresh int) {
		seed++
		s.do("read", 0, 200)
		s.do("read", seed, fresh)
	}
	wake := func(name string, fresh int) {
		s.Sleep()
		timed(name, func() { s.Wake(); click(fresh) })
		samples[name+"-MB"] = append(samples[name+"-MB"], float64(s.Pager.Stats().BytesRead)/1e6)
	}
	const sweeping = time.Second // V8 goes on with it after a collection
	time.Sleep(sweeping)
	wake("first-ever", 32)
	for b.Loop() {
		wake("usual", 32)
		wake("usual", 32)
		time.Sleep(200 * time.Millisecond)
		timed("second-click", func() { click(32) })
		wake("unseen", 500)
		wake("usual", 32)
		time.Sleep(200 * time.Millisecond)
		timed("collection", func() { s.do("collect", 0, 0) })
		timed("next-collection", func() { s.do("collect", 0, 0) })
		time.Sleep(sweeping)
	}
	b.ReportMetric(0, "ns/op")
	for _, name := range slices.Sorted(maps.Keys(samples)) {
		slices.Sort(samples[name])
		b.ReportMetric(samples[name][len(samples[name])/2], name)
	}
}

// BenchmarkMark times the wake of a 1 GB heap that a fork would copy, and then its first fork.
func BenchmarkMark(b *testing.B) {
	s := boot(b, compile(b, "heap"), strconv.Itoa(1024))
	s.Cycle()
	var took, cpu, forked time.Duration
	for b.Loop() {
		s.Sleep()
		cpu -= cpuTime(b)
		began := time.Now()
		s.Wake()
		took += time.Since(began)
		cpu += cpuTime(b)
		began = time.Now()
		s.do("fork", 0, 0)
		forked += time.Since(began)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took.Seconds()*1000/float64(b.N), "ms/wake")
	b.ReportMetric(cpu.Seconds()*1000/float64(b.N), "cpu-ms/wake")
	b.ReportMetric(forked.Seconds()*1000/float64(b.N), "ms/fork")
}

// BenchmarkSweep times going through a freshly woken heap of 512 MB, in order and at random.
func BenchmarkSweep(b *testing.B) {
	const megabytes = 512
	for _, verb := range []string{"scan", "read"} {
		b.Run(verb, func(b *testing.B) {
			s, scheduler := boot(b, compile(b, "heap"), strconv.Itoa(megabytes)), pace.New(pace.Options{})
			var took time.Duration
			var stats pager.Stats
			for b.Loop() {
				s.Sleep()
				require.NoError(b, wakeWith(b, s.Part, func(o *capture.RestoreOptions) { o.Image.Pace = scheduler }))
				began := time.Now()
				s.do(verb, rand.N(1<<30), megabytes*megabyte/image.PageSize)
				took, stats = took+time.Since(began), s.Pager.Stats()
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(took.Seconds()*1000/float64(b.N), "ms")
			b.ReportMetric(float64(stats.Faults), "reads")
			b.ReportMetric(float64(stats.HeldFaults), "other-faults")
			b.ReportMetric(float64(stats.BytesRead/megabyte), "MB")
		})
	}
}

// BenchmarkWhole times the whole load of 256 MB of Python's objects, alone and with three forks that share them.
func BenchmarkWhole(b *testing.B) {
	const program = `
import os, signal, sys
heap = [{"id": i, "name": str(i), "tags": [i, i + 1]} for i in range(600_000)]
for _ in range(int(sys.argv[1])): os.fork() or signal.pause()
print("ready")
for _ in sys.stdin: print("ok")`
	for _, forks := range []string{"0", "3"} {
		b.Run("forks="+forks, func(b *testing.B) {
			s, scheduler := boot(b, "/usr/bin/python3", "-uc", program, forks), pace.New(pace.Options{})
			var took, cpu []time.Duration
			for b.Loop() {
				s.Sleep()
				began, used := time.Now(), cpuTime(b)
				require.NoError(b, wakeWith(b, s.Part, func(o *capture.RestoreOptions) { o.Image.Pace, o.Eager = scheduler, true }))
				s.do("", 0, 0)
				took, cpu = append(took, time.Since(began)), append(cpu, cpuTime(b)-used)
			}
			slices.Sort(took)
			slices.Sort(cpu)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(took[len(took)/2].Seconds()*1000, "ms")
			b.ReportMetric(cpu[len(cpu)/2].Seconds()*1000, "cpu-ms")
			b.ReportMetric(float64(s.Pager.Stats().WorkingSetBytes/megabyte), "MB")
			b.ReportMetric(float64(s.Pager.Stats().BytesRead/megabyte), "MB-read")
		})
	}
}
