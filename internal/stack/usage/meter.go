package usage

import (
	"cmp"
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

	mu           sync.Mutex
	ran, weighed time.Duration // as of the last sample, and of the last that kibSeconds has
	memoryBytes  int64         // then
	kibSeconds   float64
	peakBytes    int64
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

// Sample is what the stack's processes have used since they began.
type Sample struct {
	// Ran is how long any of them ran, and IsIdle that none does now.
	Ran    time.Duration
	IsIdle bool
	// CPU and MemoryBytes are zero if they were not read.
	CPU         time.Duration
	MemoryBytes int64
}

// Take counts memory only while something ran. That is taken to have changed evenly between two readings, and not beyond them.
func (m *Meter) Take(s Sample) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s.Ran == 0 || s.Ran < m.ran {
		return
	}
	from, to := cmp.Or(m.memoryBytes, s.MemoryBytes), cmp.Or(s.MemoryBytes, m.memoryBytes)
	if to != 0 || s.IsIdle {
		m.kibSeconds += float64(from+to) / 2 / 1024 * (s.Ran - m.weighed).Seconds()
		m.weighed = s.Ran
	}
	if m.ran, m.memoryBytes, m.peakBytes = s.Ran, to, max(m.peakBytes, to); s.IsIdle {
		m.memoryBytes = 0
	}
	m.counts[Wakes].Store(1)
	m.counts[AwakeMillis].Store(s.Ran.Milliseconds())
	m.counts[CPUMicros].Store(max(s.CPU.Microseconds(), m.counts[CPUMicros].Load()))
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
