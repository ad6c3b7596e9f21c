package stack

import (
	"math"
	"time"

	"tidewell/internal/pace"
)

// A home that is slow answers every ping, so only it can tell that a stack would be better off elsewhere.
// It gives way once waiting for it has cost as much as the move would, if another replica is clearly quicker.

// phase is where a stack is in its life on this node, which sets the cost of a move.
type phase int

const (
	asleep   phase = iota // a standby has the images, so a move costs a round trip and colder caches
	claiming              // it costs a withdrawal as well
	sealing               // requests are held for a save or a copy, and a move costs a boot
	serving               // it costs a boot, the cache, and the requests that are inside
)

// terms are what a move takes in each phase.
var terms = map[phase]struct {
	patience time.Duration // how long requests must have waited for this node
	slowness time.Duration // the least delay here that is worth leaving
	factor   time.Duration // how much quicker the other must be; disks that are alike differ by less than 4
}{
	asleep:   {0, 100 * time.Millisecond, 2},
	claiming: {200 * time.Millisecond, pace.SlowDisk, 4},
	sealing:  {2 * time.Second, pace.SlowDisk, 4},
	serving:  {4 * time.Second, pace.SlowDisk, 4}, // which leaves time for a boot within a takeover's 10 s
}

const (
	// A stack that serves moves only for a crowd, or for a step that stands still. One slow migration is left to finish.
	crowd, standstill = 16, time.Second
	// slowCommit is a lag that no quick disk keeps up, although one is often the last of three.
	slowCommit = 15 * time.Millisecond
	// A node that waits this long for a processor lags whatever its disk does, by up to so many such waits.
	starvation, waitsPerStep = 50 * time.Millisecond, 10
	anyDelay                 = time.Duration(math.MaxInt64)
)

// snapshot is all that the decision rests on.
type snapshot struct {
	phase  phase
	delay  time.Duration // that this node is expected to add to a wake
	waited time.Duration // by requests, for this node, so far

	// The rest is known only of a stack that serves.
	lag       time.Duration // of each commit here, behind the other replicas
	stalled   time.Duration // the age of the read that it waits for
	starved   time.Duration // the longest that this node has lately waited for a processor
	waiting   int           // requests
	refused   bool          // more would wait, were they not turned away
	knownSlow bool          // another stack has just left this disk, so a crowd need not prove it again
}

// slowerThan returns the delay that another replica must beat for this node to count as outpaced, or 0 if none can.
func (s snapshot) slowerThan() time.Duration {
	switch t, delay := terms[s.phase], max(s.delay, s.stalled); {
	case s.starved >= starvation && max(s.lag, delay) < waitsPerStep*s.starved: // a boot would only add to the load
	case s.lag >= slowCommit: // the log has made the comparison
		return anyDelay
	case delay >= t.slowness:
		return delay / t.factor
	}
	return 0
}

// decide returns the delay that another replica must beat to get the stack now, or 0 if it stays.
func decide(s snapshot) time.Duration {
	patience, crowded := terms[s.phase].patience, s.waiting >= crowd || s.refused
	if crowded && s.knownSlow {
		patience /= 4
	}
	if s.waited < patience || s.phase == serving && !crowded && max(s.lag, s.stalled) < standstill {
		return 0
	}
	return s.slowerThan()
}
