package pager

import (
	"context"

	"golang.org/x/sys/unix"
)

// DropLazilyFreed has the kernel take back the pages of a private area that were given up with MADV_FREE, as it may at any time.
// Nothing would take them back from an image, where they count against the limit. The process must be unable to swap, so that its other pages stay.
func DropLazilyFreed(ctx context.Context, pid int, area Span) {
	const stepBytes = 256 << 20
	for at := area.Start; at < area.End && ctx.Err() == nil; at += stepBytes {
		advise(pid, []pageRange{pagesOf(at, min(at+stepBytes, area.End))}, unix.MADV_PAGEOUT)
	}
}
