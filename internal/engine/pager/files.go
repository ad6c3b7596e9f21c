package pager

import (
	"math/rand/v2"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// faultAroundPages is how many cached pages the kernel maps for one fault on a file.
	faultAroundPages = 16
	// One in forgetOneIn of those groups is left unmapped. It stays in the record only if it is used.
	forgetOneIn = 16
)

// readAheadFiles brings the programs and libraries that a process used last time into
// the page cache. It names them by address, so it opens no path on a tenant's behalf.
func readAheadFiles(pid int, ranges []pageRange) { advise(pid, ranges, unix.MADV_WILLNEED) }

// mapFiles takes the process's faults on those pages for it, by reading a byte of each group.
func mapFiles(pid int, ranges []pageRange) {
	var bytes []unix.RemoteIovec
	for _, r := range ranges {
		for page := r.Start; page < r.End; page += faultAroundPages - page%faultAroundPages {
			if rand.N(forgetOneIn) != 0 {
				bytes = append(bytes, unix.RemoteIovec{Base: uintptr(page * pageSize), Len: 1})
			}
		}
	}
	sink := make([]byte, maxIovecs)
	for batch := range slices.Chunk(bytes, maxIovecs) {
		// It stops at a page that cannot be read. The process then takes the remaining faults itself.
		_, _ = unix.ProcessVMReadv(pid, []unix.Iovec{{Base: &sink[0], Len: maxIovecs}}, batch, 0)
	}
}
