package pager

import (
	"context"
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// Of an entry in pagemap, and in kpageflags.
const (
	entryBytes                 = 8
	entryPresent, entryFrame   = 1 << 63, 1<<55 - 1
	frameAnonymous, frameSwaps = 1 << 12, 1 << 14
)

// DropLazilyFreed has the kernel take back the pages of a private area that were given up with MADV_FREE, as it may at any time.
// Nothing would take them back from an image, where they count against the limit. It names no other page, which could go to swap.
func DropLazilyFreed(ctx context.Context, pid int, area Span) {
	const stepPages = 64 << 20 / pageSize
	pagemap, err := openPagemap(pid)
	if err != nil {
		return
	}
	defer unix.Close(pagemap)
	frames, err := unix.Open("/proc/kpageflags", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(frames)
	for r := pagesOf(area.Start, area.End); r.Start < r.End && ctx.Err() == nil; r.Start += stepPages {
		if freed := lazilyFreed(pagemap, frames, between(r.Start, min(r.Start+stepPages, r.End))); len(freed) > 0 {
			advise(pid, freed, unix.MADV_PAGEOUT)
		}
	}
}

// lazilyFreed lists the anonymous pages that swap does not back. A reclaim leaves in memory those that were written to again.
func lazilyFreed(pagemap, frames int, r pageRange) (freed []pageRange) {
	runs, _ := scanPages(nil, pagemap, r, pagePresent) // what is missed is saved
	for _, run := range runs {
		entries := make([]byte, run.count()*entryBytes)
		_, _ = unix.Pread(pagemap, entries, int64(run.Start*entryBytes))
		for i := range run.count() {
			var flags [entryBytes]byte
			if entry := binary.NativeEndian.Uint64(entries[i*entryBytes:]); entry&entryPresent != 0 {
				_, _ = unix.Pread(frames, flags[:], int64(entry&entryFrame)*entryBytes)
			}
			if binary.NativeEndian.Uint64(flags[:])&(frameAnonymous|frameSwaps) == frameAnonymous {
				freed = appendRange(freed, onePage(run.Start+i))
			}
		}
	}
	return freed
}
