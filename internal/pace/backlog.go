package pace

import "time"

const (
	// A process takes its faults one after the other, so however early its turn comes, its open
	// requests need about faultsPerRequest reads each, in a row.
	faultsPerRequest = 128
	longestBacklog   = 1500 * time.Millisecond
	// Many requests at once often want the same pages. So that estimate
	// counts only if reads are slow, or a request has already waited a while.
	slowFaultRead = time.Millisecond
	notableWait   = 500 * time.Millisecond
)

// faultChain is how one stack's faults have lately gone.
type faultChain struct {
	arrived, ended time.Time     // of the latest
	read, period   time.Duration // averages: from a fault's arrival to its end, and between two ends
}

func (c *faultChain) add(arrived, now time.Time) {
	c.read += (now.Sub(arrived) - c.read) / faultsAveraged
	c.period += (min(now.Sub(c.ended), now.Sub(arrived)+starvedAfter) - c.period) / faultsAveraged
	c.ended = now
}

// backlogged reports whether one more request would wait too long behind those that are open.
func (c *faultChain) backlogged(open int, waited time.Duration) bool {
	mostlyWaits := time.Since(c.arrived) < congestedFor && 2*c.read > c.period
	return mostlyWaits && (c.read > slowFaultRead || waited > notableWait) && time.Duration(open)*faultsPerRequest*c.read > longestBacklog
}
