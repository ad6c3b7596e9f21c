package ledger

import (
	"slices"
	"time"
)

// MayHaveFired reports whether the calls of a due time were claimed, or so long ago that the state
// would have forgotten. Times that a wrong clock has left in the future push out no new one.
func (s State) MayHaveFired(due, now time.Time) bool {
	const longestDelay = 5 * time.Minute
	forgotten := len(s.FiredUnix) == keptFires && due.Unix() < slices.Min(s.FiredUnix) && now.Sub(due) > longestDelay
	return forgotten || slices.Contains(s.FiredUnix, due.Unix())
}
