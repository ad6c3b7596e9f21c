package replay

import (
	"tidewell/internal/engine/policy"
	"tidewell/internal/engine/trace"
)

// fault is a touch of a stored page that is not installed.
type fault struct {
	*trace.Fault
	*wake
	m                 *memory
	ordinal, position int
}

func (f fault) isHeld(ordinal int) bool { return f.m.held[ordinal] <= f.now }

// pending returns how many of the pages from page on are stored and not installed, up to most.
func (f fault) pending(page uint64, most int) (first, count int) {
	rest := f.m.From(page)
	if len(rest) == 0 || rest[0].Page > page {
		return 0, 0
	}
	e := rest[0].Clip(page, page+uint64(most))
	for first = int(e.Ordinal); count < int(e.Count) && f.m.installedAt(f.Process, first+count) > f.now; {
		count++
	}
	return first, count
}

// serve hands over pages from the fault's on, and returns how many. If that needs the disk, it reads around too.
func (f fault) serve(most int, around policy.Range) int {
	_, count := f.pending(f.Page, most)
	if f.isHeld(f.ordinal) {
		count = 1
		f.cost.Hits++
	} else {
		f.cost.Misses++
		f.now = f.read(f.now, float64(max(count, around.Size())))
	}
	f.install(f.ordinal, count)
	f.now, f.cost.CPU = f.now+f.Machine.Fault, f.cost.CPU+faultCPU
	return count
}

// installBeside installs the pages of a range that has been read, while the process goes on.
func (f fault) installBeside(r policy.Range) {
	at := f.now
	for _, o := range f.m.within(r) {
		if f.m.installedAt(f.Process, o) == never {
			at, f.cost.CPU, f.cost.Installed = at+f.Install, f.cost.CPU+f.Install, f.cost.Installed+1
			f.m.of(f.Process)[o] = at
		}
	}
}

func (f fault) install(first, count int) {
	for i := range count {
		f.m.of(f.Process)[first+i] = f.now
	}
	cpu := float64(count) * f.Install
	f.now, f.cost.CPU, f.cost.Installed = f.now+cpu, f.cost.CPU+cpu, f.cost.Installed+float64(count)
}
