package policy

import "tidewell/internal/engine/image"

const (
	// A chunk that has had leastChunkFaults in a short while is being worked through.
	leastChunkFaults = 3
	// mostTrusted bounds how many chunks are then brought at their first fault.
	mostTrusted = 8
)

// chunks notices a program that goes from one chunk of memory to any other, and touches several pages in each, as
// an allocator does with its free lists. A chunk is an aligned window. See journal/design/skeleton.md.
type chunks struct {
	recent [recentFaults]chunk
	seen   int // so far
	// A chunk that is brought at once shows nothing. So the next few are trusted, and twice as many each time that the one after them is worked through too.
	streak, trusted int
	quiet           int // chunks that were tried since the last such
}

type chunk struct {
	number uint64
	faults int
}

// isWorthBringing notes a fault, and reports whether to bring its whole chunk.
func (c *chunks) isWorthBringing(page uint64) bool {
	for i := range c.recent {
		if r := &c.recent[i]; r.faults > 0 && r.number == page/image.WindowPages {
			if r.faults++; r.faults == leastChunkFaults {
				c.trusted, c.streak, c.quiet = c.streak, min(2*c.streak+1, mostTrusted), 0
			}
			return r.faults >= leastChunkFaults
		}
	}
	c.seen++
	c.recent[c.seen%recentFaults] = chunk{page / image.WindowPages, 1}
	if c.trusted > 0 {
		c.trusted--
		return true
	}
	if c.quiet++; c.quiet > recentFaults {
		c.streak = 0
	}
	return false
}
