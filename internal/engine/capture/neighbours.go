package capture

import (
	"slices"

	"golang.org/x/sys/unix"
)

// mremap takes only a range that is one mapping. An mprotect can make one of several neighbours, but the kernel
// joins only those that have the same userfaultfd, and whose pages it has on one list (an anon_vma).

// mostBridgedBytes bounds the reserved memory that is committed, because it lies between two stored areas.
const mostBridgedBytes = 16 << 20

func mayBecomeOne(a, b area) bool {
	return a.End == b.Start && a.isAnonymous() && b.isAnonymous() && a.mapFlags() == b.mapFlags()
}

// servedTogether returns the served areas, and the empty ones that may become one with a stored one.
func (list areas) servedTogether() (served areas) {
	for len(list) > 0 {
		n := 1
		for n < len(list) && mayBecomeOne(list[n-1], list[n]) {
			n++
		}
		if slices.ContainsFunc(list[:n], area.isServed) {
			served = append(served, list[:n]...)
		}
		list = list[n:]
	}
	return served
}

// storedTogether returns how many of the first areas reach from a stored one to the last that may become one with it.
func (list areas) storedTogether() int {
	count := 1
	for i := 1; i < len(list) && list[0].Backing == storedMemory && mayBecomeOne(list[i-1], list[i]); i++ {
		a := list[i]
		if a.End-list[0].Start > committedAtOnce() || a.Backing == emptyMemory && a.size() > mostBridgedBytes {
			break
		} else if a.Backing == storedMemory {
			count = i + 1
		}
	}
	return count
}

// mapAreas makes stored neighbours out of one mapping that has had a page.
func (b *program) mapAreas(list areas) {
	for n := 0; len(list) > 0; list = list[n:] {
		first := list[0]
		if n = list.storedTogether(); n == 1 {
			b.mapArea(first)
			continue
		}
		b.Call(unix.SYS_MMAP, first.Start, list[n-1].End-first.Start, readWrite, first.mapFlags(), noFile, 0)
		b.Call(unix.SYS_MADVISE, first.Start, pageBytes, unix.MADV_POPULATE_WRITE)
		b.Call(unix.SYS_MADVISE, first.Start, list[n-1].End-first.Start, unix.MADV_DONTNEED) // it may have been a huge one
		for _, a := range list[:n] {
			b.shape(a)
		}
	}
}

// shape makes the area of plain writable memory.
func (b *program) shape(a area) {
	if a.protection() != readWrite {
		b.Call(unix.SYS_MPROTECT, a.Start, a.size(), a.protection())
	}
	b.advise(a)
}
