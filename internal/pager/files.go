package pager

import (
	"slices"

	"golang.org/x/sys/unix"
)

// readAheadFiles brings the programs and libraries that a process used last time into
// the page cache. It names them by address, so it opens no path on a tenant's behalf.
func readAheadFiles(pid int, ranges []pageRange) {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return
	}
	defer unix.Close(pidfd)
	for batch := range slices.Chunk(ranges, maxIovecs) {
		adviseWillNeed(pidfd, batch)
	}
}
