package home

import (
	"math"
	"time"

	"tidewell/internal/pace"
)

// A home that is slow answers every ping, so only it can tell that a stack would be better off elsewhere.
// It gives way once waiting for it has cost as much as the move would, if another replica is clearly quicker.

// Stake is what a stack would lose by a move.
type Stake int

// The stakes.
const (
	Asleep   Stake = iota // a standby has the images, so a move costs a round trip and colder caches
	Claiming              // it costs a withdrawal as well
	Sealing               // requests are held for the end of an idle sleep, and a move costs a boot
	Serving               // it costs a boot, the cache, and the requests that are inside
)

// bars are what a move takes at each stake.
var bars = [...]struct {
	patience time.Duration // how long requests must have waited for this node
	slowness time.Duration // the least delay here that is worth leaving
	factor   time.Duration // how much quicker the other must be; disks that are alike differ by less than 4
}{
	Asleep:   {0, 100 * time.Millisecond, 2},
	Claiming: {200 * time.Millisecond, pace.SlowDisk, 4},
	Sealing:  {2 * time.Second, pace.SlowDisk, 4},
	Serving:  {4 * time.Second, pace.SlowDisk, 4}, // which leaves time for a boot within a takeover's 10 s
}

const (
	// A stack that serves moves only for a crowd, or for a step that stands still. One slow migration is left to finish.
	crowd, standstill = 16, time.Second
	// New requests are not held for a shorter step than holdAfter.
	holdAfter = standstill / 2
	// A step of a bulk load takes seconds on a disk that works. bulkStandstill still leaves time for a boot.
	bulkStandstill = 7 * time.Second
	// Among swamped disks that are alike, a step has taken the home 9 s. One that is further behind than this hangs.
	swampedStandstill = 10 * time.Second
	// A swamped disk goes on with its queue. One that finishes nothing for deadStill has stopped.
	deadStill = 6 * time.Second
	// Steal is measured and not forecast, so a smaller lead than a disk's will do: the cost of the move, or a quarter of it.
	leastGain, stealMargin = 40 * time.Millisecond, 4
	// Below leastStolen few standbys could lead by that much, so asking would only cost time.
	leastStolen = 60 * time.Millisecond
	// slowCommit is a lag that no quick disk keeps up, although one is often the last of three.
	slowCommit = 15 * time.Millisecond
	// A node that waits this long for a processor lags whatever its disk does, by up to so many such waits.
	starvation, waitsPerStep = 50 * time.Millisecond, 10
	// starvedDelay is what a good disk's delay can seem to be when the processors are never free: the threads
	// that do its work wait for them, and those of a save or a copy wait far longer than a timer does.
	starvedDelay = 8 * time.Second
	anyDelay     = time.Duration(math.MaxInt64)
)

// Patience is how long requests must have waited before the stack moves.
func (s Stake) Patience() time.Duration { return bars[s].patience }

// Signs are all that the decision rests on.
type Signs struct {
	Stake  Stake
	Delay  time.Duration // that this node is expected to add to a wake
	Stolen time.Duration // the part of that which is due to the machine's host; known only of a stack that sleeps
	Waited time.Duration // by requests, for this node, so far

	// These two are known only where a move would cost a boot.
	Starved  time.Duration // the longest that this node has lately waited for a processor
	Pressure float64       // the share of the time in which the machine's threads have

	// The rest is known only of a stack that serves.
	Lag     time.Duration // of each commit here, behind the other replicas
	Turns   int           // that this node had on a processor during each such commit
	Stalled time.Duration // the age of the read that it waits for
	Bulk    bool          // the commits that lag are large, as those of an import
	Rival   time.Duration // the greatest delay that the best of the other disks has lately had
	Still   time.Duration // how long this disk has finished nothing at all
	Waiting int           // requests
	Refused bool          // more would wait, were they not turned away
	OwnWork bool          // the node's own bulk work keeps the disk busy
}

// SlowerThan returns the delay that another replica must beat for this node to count as outpaced, or 0 if none can.
func (s Signs) SlowerThan() time.Duration {
	switch t, delay := bars[s.Stake], s.diskDelay(); {
	case s.isStarved(): // a boot would only add to the load
	case s.Lag >= slowCommit: // the log has made the comparison
		return anyDelay
	case s.Stolen >= leastStolen:
		return delay - max(leastGain, (delay-s.Stolen)/t.factor+s.Stolen/stealMargin)
	case delay >= t.slowness:
		return delay / t.factor
	}
	return 0
}

func (s Signs) diskDelay() time.Duration {
	return max(s.Delay-time.Duration(s.Pressure*float64(starvedDelay)), s.Stalled)
}

// isStarved reports whether waits for a processor can explain the slowness. One long wait among many turns explains none.
func (s Signs) isStarved() bool {
	return s.Starved >= starvation && s.Turns < waitsPerStep && max(s.Lag, s.diskDelay()) < waitsPerStep*s.Starved
}

// IsInDoubt reports whether the log lags and the processors may be the cause. Such a moment counts neither for the disk nor against it.
func (s Signs) IsInDoubt() bool { return s.Lag >= slowCommit && s.isStarved() }

// ToBeat returns the delay that another replica must beat to get the stack now, or 0 if it stays.
func (s Signs) ToBeat() time.Duration {
	patience, crowded := bars[s.Stake].patience, s.Waiting >= crowd || s.Refused
	if s.OwnWork && max(s.Lag, s.Stalled) < swampedStandstill {
		return 0
	}
	// A home writes more than its followers, so under a bulk load it is the last of disks that are alike.
	alike := s.Rival >= pace.SlowDisk && s.Lag-s.Rival < swampedStandstill
	if s.Bulk && (alike || !crowded && s.Lag < bulkStandstill) {
		s.Lag, s.Turns = 0, 0
		if s.Rival >= s.SlowerThan() {
			return 0
		}
	}
	if s.Waited < patience || s.Stake == Serving && !crowded && max(s.Lag, s.Stalled) < standstill {
		return 0
	}
	return s.SlowerThan()
}

// IsDead reports whether this disk has stopped, and is not just as swamped as the others may be.
func (s Signs) IsDead() bool { return s.Still >= deadStill && s.Lag >= bulkStandstill && !s.OwnWork }

// Weigh returns how much of a wait counts against the patience. A log that stands still has mostly met a stall
// that ends by itself, and new requests are held meanwhile. So it gets half as long again as one that is slow.
func (s Signs) Weigh(wait time.Duration) time.Duration {
	if s.Lag >= holdAfter {
		return wait * 2 / 3
	}
	return wait
}

// ShouldHold reports whether commits are so slow that the stack will move if they stay so, or if the step of that age never ends.
func (s Signs) ShouldHold(stepAge time.Duration) bool {
	if s.Waited = s.Stake.Patience(); stepAge >= holdAfter {
		s.Lag = max(s.Lag, standstill)
	}
	return s.Lag >= holdAfter && s.ToBeat() > 0
}
