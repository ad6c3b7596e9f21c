package pager_test

import (
	"strconv"
	"testing"
	"time"
)

// BenchmarkFault times serial faults on random pages of a freshly woken 1 GB heap.
func BenchmarkFault(b *testing.B) {
	const faults = 500
	s := boot(b, compile(b, "heap"), strconv.Itoa(1024))
	s.Sleep()
	var waited, served time.Duration
	var count int64
	for seed := 0; b.Loop(); seed++ {
		s.Wake()
		s.do("read", 0, 0)
		before, began := s.Pager.Stats(), time.Now()
		s.do("read", seed, faults)
		waited += time.Since(began)
		after := s.Pager.Stats()
		served, count = served+after.FaultTime-before.FaultTime, count+faults
		s.Sleep()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(waited.Microseconds())/float64(count), "µs/fault")
	b.ReportMetric(float64(served.Microseconds())/float64(count), "µs-in-pager/fault")
}
