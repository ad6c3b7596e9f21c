package renewal

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"tidewell/internal/app"
)

// Periods say how soon after an update a part is to be renewed.
type Periods struct {
	// Within is for apps, and for all that sleeps for long. Zero renews nothing.
	Within time.Duration
	// ServersWithin is for a PostgreSQL or a Redis that stays in use. It counts as Within at least.
	ServersWithin time.Duration
}

// age is how long a part has been outdated.
type age struct {
	noticed time.Time
	since   time.Time // the update, if that was earlier
}

// waiting is an outdated stack that is at home here.
type waiting struct {
	parts map[app.Part]age
	// cacheMustChange keeps the cache from waiting as long as an outdated one would.
	cacheMustChange bool
	retry           time.Time // after a renewal that failed
	// hasFailed has a sleeper's app stop the next time. It may be one that cannot run twice.
	hasFailed bool
	// inFlux says that it was waking or falling asleep. Its parts then count as before, or each sleep could begin their periods anew.
	inFlux bool
	used   time.Time // last
}

func (w waiting) outdated() []app.Part {
	return slices.DeleteFunc(slices.Clone(app.Parts), func(name app.Part) bool { return w.parts[name] == age{} })
}

// step is what a stack is due for.
type step uint8

const (
	nothing    step = iota
	replaceApp      // beside its predecessor
	stopParts       // all that are outdated
)

// longestLull is how long a sleeper must have gone unused before it is stopped. Whoever comes during that stop waits for its boots,
// and of a stack that is used more often than this, that would be over one visitor in a hundred.
const longestLull = 10 * time.Minute

// next spreads the sleeping stacks over the first half of the time, after a tenth in which the update can end.
// A part that is awake by then waits for its sleep, until three quarters of its period have passed.
// A sleeper that was lately used counts as awake.
func (p Periods) next(id app.ID, w waiting, awake bool, now time.Time) (due step) {
	share := float64(crc32.ChecksumIEEE([]byte(id))) / math.MaxUint32
	passed := func(from time.Time, period time.Duration, part float64) bool {
		return !now.Before(from.Add(time.Duration(float64(period) * part)))
	}
	early, late := 0.1+0.4*share, 0.75+0.1*share
	awake = awake || now.Sub(w.used).Abs() < min(longestLull, p.Within/2)
	for name, a := range w.parts {
		switch {
		case now.Before(w.retry), w.inFlux:
		case !awake:
			if passed(a.since, p.Within, early) {
				return stopParts
			}
		case !passed(a.noticed, p.Within, late): // it may have just been handed over
		case name == app.Web:
			due = replaceApp
		case name == app.Cache && w.cacheMustChange, passed(a.since, p.ServersWithin, late):
			return stopParts
		}
	}
	return due
}
