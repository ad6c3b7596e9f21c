package life

import "time"

// Watch is something that is looked at while a stack is in use. An idle stack has no goroutine for it.
type Watch uint8

// The watches.
const (
	// Quorum confirms the epoch. A long poll or a quiet stream sends nothing through the gate, so nothing else would show that this node is cut off.
	Quorum Watch = iota
	// Kernel looks for a thread of the app that hangs there.
	Kernel
	// Disk compares this node's with those of the other replicas.
	Disk
	watches
)

// KernelGap is the time between two Checks of Kernel.
const KernelGap = 5 * time.Second

// The first, with the silent rounds that requests bear, is within the 5 s in which they are answered.
var gaps = [watches]time.Duration{Quorum: time.Second, Kernel: KernelGap, Disk: 0}

type check struct {
	wanted, running bool
	due             time.Time
}

func (e *epoch) wantChecks() {
	for watch := range e.checks {
		e.checks[watch].wanted = true
	}
}

// startChecks runs each watch until it has once found the stack empty.
func (l *Life) startChecks() {
	for watch := range watches {
		c := &l.epoch.checks[watch]
		if !c.wanted || c.running {
			continue
		}
		if c.due.IsZero() {
			c.due = l.now.Add(gaps[watch])
		}
		if l.reached(c.due) {
			inUse := l.visits.inside() > 0
			*c = check{running: true, wanted: inUse || l.visits.count[waiting] > 0}
			l.emit(Check{Watch: watch, InUse: inUse})
		}
	}
}

func (l *Life) checked(e Checked) {
	if l.isCurrent(e.Epoch) {
		l.epoch.checks[e.Watch].running = false
	}
}
