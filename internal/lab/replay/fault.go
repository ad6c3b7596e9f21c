package replay

import (
	"tidewell/internal/engine/image"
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

func (f fault) isShelved(ordinal int) bool { _, ok := f.shelved[f.m.positions[ordinal]]; return ok }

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

// serve hands over pages from the fault's on, and returns how many. If that needs the disk, it shelves around too.
func (f fault) serve(most int, around policy.Range) int {
	_, count := f.pending(f.Page, most)
	ready := func(o int) bool { return f.isHeld(o) || f.isShelved(o) }
	if ready(f.ordinal) {
		for i := range count {
			if !ready(f.ordinal + i) {
				count = i
				break
			}
		}
		if f.cost.Hits++; !f.isHeld(f.ordinal) {
			f.now = max(f.now, f.shelved[f.position])
		}
	} else {
		f.cost.Misses++
		f.now = f.read(f.now, float64(max(count, around.End-around.Start)))
		for position := around.Start; position < around.End; position++ {
			f.shelved[position] = f.now
		}
	}
	f.install(f.ordinal, count)
	f.now, f.cost.CPU = f.now+f.Machine.Fault, f.cost.CPU+faultCPU
	return count
}

func (f fault) install(first, count int) {
	for i := range count {
		f.m.of(f.Process)[first+i] = f.now
	}
	cpu := float64(count) * f.Install
	f.now, f.cost.CPU, f.cost.Installed = f.now+cpu, f.cost.CPU+cpu, f.cost.Installed+float64(count)
}

// follow installs the shelved pages that the fault's object points to. The trace does not show theirs.
func (f fault) follow(note func(page uint64, count int)) {
	followed := 0
	for _, address := range f.Points {
		first, count := f.pending(address/image.PageSize, policy.ObjectPages(address))
		if count > 0 && followed < 4 && f.isShelved(first) && f.shelved[f.m.positions[first]] <= f.now {
			f.install(first, count)
			note(address/image.PageSize, count)
			followed++
		}
	}
}
