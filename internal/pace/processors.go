package pace

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// processors are the machine's cores, which the node shares with its tenants.
type processors struct {
	count    int
	pressure func() float64
	steal    func() float64
}

// shortage is pressure, and counts the wait for the machine's host too, which the kernel's figure leaves out.
// That does little harm until it is half of the work, and soon explains every brief silence of the disk.
func (p processors) shortage() float64 { return max(p.pressure(), min(2*p.steal()-1, 1)) }

// Shortage returns how far, from 0 to 1, a lack of processors may explain what looks like a slow disk.
func (s *Scheduler) Shortage() float64 {
	if s == nil {
		return 0
	}
	return s.disk.processors.shortage()
}

// delay returns how long so much work keeps others from the processors. While they have room, that is no time.
func (p processors) delay(work time.Duration) time.Duration {
	return seconds(p.pressure() * work.Seconds() / float64(p.count))
}

// pressureGauge reads for what share of the time runnable threads have lately waited for a processor.
// It is the kernel's count for the whole machine, so it sees tenants and other nodes as well.
type pressureGauge struct {
	root string

	pressure atomic.Value // a float64

	mu     sync.Mutex // guards the fields below
	readAt time.Time
	waited time.Duration // since the machine started
}

// read gives the last figure while another caller is at the next.
func (g *pressureGauge) read() float64 {
	if g.mu.TryLock() {
		g.update()
		g.mu.Unlock()
	}
	pressure, _ := g.pressure.Load().(float64)
	return pressure
}

func (g *pressureGauge) update() {
	elapsed := time.Since(g.readAt)
	if elapsed < gaugeFresh {
		return
	}
	_, total, _ := strings.Cut(readFile(g.root, "proc/pressure/cpu"), "total=")
	total, _, _ = strings.Cut(total, "\n")
	waited := time.Duration(number(total)) * time.Microsecond
	g.pressure.Store(min(max(float64(waited-g.waited)/float64(elapsed), 0), 1))
	g.readAt, g.waited = time.Now(), waited
}
