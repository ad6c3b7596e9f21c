package pager

import "sync"

// mostSharedZeros is 16 of PostgreSQL's buffers, which it takes into use in order.
const mostSharedZeros = 32

// zeroRun follows the first uses of a shared object's pages. Zeros take real memory there, so
// they are filled ahead only for faults that follow each other, and by no more than those have had.
type zeroRun struct {
	mu     sync.Mutex
	filled pageRange
}

// pagesAt returns how many pages to fill for a fault.
func (z *zeroRun) pagesAt(page uint64) uint64 {
	z.mu.Lock()
	defer z.mu.Unlock()
	if page != z.filled.End {
		z.filled = between(page, page)
	}
	count := min(max(z.filled.count(), 1), mostSharedZeros)
	z.filled.End += count
	return count
}
