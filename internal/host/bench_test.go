package host

import (
	"slices"
	"testing"
	"time"

	"tidewell/internal/app"
)

// BenchmarkWake reports the median of each phase for the hello app, with a warm page
// cache and plain folders as volumes. "tidelab bench" measures real wakes.
func BenchmarkWake(b *testing.B) {
	for name, poolSize := range map[string]int{"pool": 1, "nopool": -1} {
		b.Run(name, func(b *testing.B) {
			s := helloStack(b, Options{PoolSize: poolSize})
			s.spec.Likely = app.Parts
			s.visit()
			samples := map[string][]time.Duration{}
			for b.Loop() {
				s.seal()
				time.Sleep(300 * time.Millisecond) // the pool refills
				began := time.Now()
				s.restart()
				s.visit()
				samples["wake"] = append(samples["wake"], time.Since(began))
				for part, status := range s.Parts() {
					for _, phase := range status.Phases {
						if name := string(part) + "-" + phase.Name; phase.Name == "sandbox" || phase.Name == "rebuild" {
							samples[name] = append(samples[name], phase.Took)
						}
					}
				}
			}
			for name, taken := range samples {
				slices.Sort(taken)
				b.ReportMetric(taken[len(taken)/2].Seconds()*1000, name+"-ms")
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
