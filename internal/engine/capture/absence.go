package capture

import (
	"math"
	"path"
	"slices"
	"strings"
	"time"
)

// mostCountedByJVM bounds what scheduleAtFixedRate makes up for without the shim, which is every run that it has missed. See journal/design/time-asleep.md.
const mostCountedByJVM = time.Hour

// absence is a tree's sleep, as its monotonic clock and its timers see it.
type absence struct {
	saved     *tree
	uncounted time.Duration
	hidden    bool // none of it counts, as on a suspended machine
}

func newAbsence(saved *tree, hide bool, javaShim string) absence {
	most := time.Duration(math.MaxInt64)
	if hide || saved.runsUnforgivingPuma() {
		most = 0
	} else if saved.runsJVMWithout(javaShim) {
		most = mostCountedByJVM
	}
	return absence{saved: saved, uncounted: max(saved.Descriptors.Slept()-most, 0), hidden: most == 0}
}

// counted returns how far the monotonic clock has moved since the save. It is never negative, whatever this node's wall clock says.
func (a absence) counted() time.Duration { return max(a.saved.Descriptors.Slept()-a.uncounted, 0) }

func (t *tree) runsJVMWithout(shim string) bool {
	jvm := func(f mappedFile) bool { return path.Base(f.Path) == "libjvm.so" }
	return slices.ContainsFunc(t.Processes, func(p *process) bool {
		maps := func(matches func(mappedFile) bool) bool {
			return slices.ContainsFunc(p.Areas, func(a area) bool { return a.Backing == namedFile && matches(t.Files[a.Source]) })
		}
		return !p.Zombie && maps(jvm) && !maps(func(f mappedFile) bool { return f.Path == shim })
	})
}

// runsUnforgivingPuma reports whether a Puma master has loaded the shim of an earlier release. That one tells
// a sleep by what the monotonic clock has skipped, and would otherwise let the master kill every worker.
func (t *tree) runsUnforgivingPuma() bool {
	checksIn := func(th *thread) bool { return strings.HasPrefix(th.Name, "puma stat") }
	return !t.Descriptors.BootedToCountSleeps &&
		slices.ContainsFunc(t.Processes, func(p *process) bool { return !p.Zombie && slices.ContainsFunc(p.Threads, checksIn) })
}

// stampClocks moves the saved clocks to one instant, after every timer has been read.
// So no timer fires early, and the clocks do not drift apart with each sleep.
func (s *saver) stampClocks(earlier *tree) {
	since := max(time.Now().UnixNano()-s.wallNs, 0)
	s.tree.MonotonicNs += since
	s.tree.BoottimeNs += since
	s.tree.Descriptors.SavedNanos = s.wallNs + since
	s.tree.Descriptors.BootedToCountSleeps = earlier.Descriptors == nil || earlier.Descriptors.BootedToCountSleeps
}
