package usage

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/clock"
)

// SampleGap is the time between two looks at a stack's memory.
const SampleGap = ReportGap / 3

// Meter counts one epoch. The zero Meter is ready.
type Meter struct {
	counts   [measures]atomic.Int64
	usedUnix atomic.Int64

	mu          sync.Mutex
	sampledAt   time.Time
	memoryBytes int64 // then
	kibSeconds  float64
	peakBytes   int64
}

// Add counts more of a measure that the proxy sees.
func (m *Meter) Add(measure Measure, count int64) {
	if count != 0 {
		m.counts[measure].Add(count)
	}
}

// NoteUse sets the time of the stack's last use.
func (m *Meter) NoteUse(at time.Time) { m.usedUnix.Store(at.Unix()) }

// UsedUnix returns that time, or zero.
func (m *Meter) UsedUnix() int64 { return m.usedUnix.Load() }

// Sample takes in what the stack's processes have used since they began. Memory is taken to have changed
// evenly between two samples, and not before the first. A memoryBytes of zero repeats the last.
func (m *Meter) Sample(began, now time.Time, cpu time.Duration, memoryBytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sampledAt.IsZero() {
		m.sampledAt, m.memoryBytes = began, memoryBytes
	} else if now.Before(m.sampledAt) {
		return
	} else if memoryBytes == 0 {
		memoryBytes = m.memoryBytes
	}
	m.kibSeconds += float64(m.memoryBytes+memoryBytes) / 2 / 1024 * now.Sub(m.sampledAt).Seconds()
	m.sampledAt, m.memoryBytes, m.peakBytes = now, memoryBytes, max(m.peakBytes, memoryBytes)
	m.counts[Wakes].Store(1)
	m.counts[AwakeMillis].Store(now.Sub(began).Milliseconds())
	m.counts[CPUMicros].Store(cpu.Microseconds())
	m.counts[MemoryKiBSeconds].Store(int64(m.kibSeconds))
}

// Report returns all that the epoch has used as of the last sample.
func (m *Meter) Report(c *clock.Clock) Report {
	report := Dated(c)
	m.mu.Lock()
	defer m.mu.Unlock()
	report.PeakMemoryBytes, report.UsedUnix = m.peakBytes, min(m.usedUnix.Load(), report.Unix)
	for measure := range measures {
		report.Amounts[measure] = m.counts[measure].Load()
	}
	return report
}

// Reported begins a new peak.
func (m *Meter) Reported() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peakBytes = m.memoryBytes
}
