package policy

import (
	"math/bits"
	"time"
)

// leastSkeletonFaults is more than the fresh data of a known request takes.
const leastSkeletonFaults = 2 * routineFaults

// SkeletonFault follows Fault if that was on a page that packs. Those hold a heap's pointers and small objects, and
// take half of the faults in a heap that is mostly opaque data. At each doubling of their count it returns how
// long their load may take to be worth starting, and otherwise 0. See journal/design/skeleton.md.
func (f *Forecast) SkeletonFault(p Prices) (within time.Duration) {
	f.skeletonFaults++
	if f.skeletonFaults < leastSkeletonFaults || bits.OnesCount(f.skeletonFaults) > 1 || f.advised == Now || !p.roomForAll {
		return 0
	}
	return time.Duration(horizon*float64(f.skeletonFaults)*p.fault) * time.Microsecond
}
