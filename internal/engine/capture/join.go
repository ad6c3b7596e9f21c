package capture

import (
	"os"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/proc"
)

// V8 maps its heap in pieces of 256 KiB at random addresses: 4,000 areas a
// gigabyte, which would take most of the time of a restore to make. So runs of
// such pieces are saved as one wide area. The pager is told the gaps and makes a
// touch of one fail, as it did before.

const (
	// minScattered leaves a process with a small heap exactly as it was.
	minScattered = 16
	// scatteredEnd is where V8's addresses end, well below those that the kernel hands out.
	scatteredEnd = 1 << 46
)

func (m *mapping) isScattered() bool {
	return m.device == 0 && m.oddFlag == "" && m.Traits&^noReserve == dontFork && m.Protection == unix.PROT_READ|unix.PROT_WRITE && m.End <= scatteredEnd
}

// joinScattered joins runs of scattered pieces, in place.
func joinScattered(pid int, list []mapping) []mapping {
	count := 0
	for i := range list {
		if list[i].isScattered() {
			count++
		}
	}
	if count < minScattered || !mayJoin(pid) {
		return list
	}
	joined := list[:1]
	for _, m := range list[1:] {
		last := &joined[len(joined)-1]
		if !last.isScattered() || !m.isScattered() {
			joined = append(joined, m)
			continue
		}
		if last.End < m.Start {
			last.gaps = append(last.gaps, pager.Gap{Start: last.End, End: m.Start})
		}
		last.End, last.Traits = m.End, dontFork|noReserve // the gaps must not count as committed
	}
	return joined
}

// mayJoin reports whether terabytes of unused addresses cost the process nothing.
func mayJoin(pid int) bool {
	const strictOvercommit = "2\n"
	// What cannot be read does not match.
	limits, _ := proc.Read(pid, "limits")
	overcommit, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
	return err == nil && string(overcommit) != strictOvercommit && unlimitedMemory.MatchString(limits)
}

var unlimitedMemory = regexp.MustCompile(`(?s)Max data size +unlimited.*Max address space +unlimited`)

// storedAreas describes the living processes, in the order of the pager's spaces.
func (t *tree) storedAreas() (list []pager.StoredAreas) {
	for _, p := range t.Processes {
		if p.Zombie {
			continue
		}
		joined := slices.ContainsFunc(p.Areas, func(a area) bool { return a.looksScattered() && a.Traits&noReserve != 0 })
		var stored pager.StoredAreas
		for _, a := range p.Areas {
			if span := (pager.Span{Start: a.Start, End: a.End}); joined && a.looksScattered() {
				stored.Bare = append(stored.Bare, span)
			} else if a.Backing == storedMemory {
				stored.Marked = append(stored.Marked, span)
			}
		}
		list = append(list, stored)
	}
	return list
}

func (a area) looksScattered() bool {
	return a.Backing == storedMemory && a.Traits&dontFork != 0 && a.End <= scatteredEnd
}
