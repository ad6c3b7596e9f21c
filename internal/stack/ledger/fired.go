package ledger

import (
	"slices"
	"time"

	"tidewell/internal/format"
)

// MayHaveFired reports whether the calls of a due time were claimed, or so long ago that the state
// would have forgotten. Times that a wrong clock has left in the future push out no new one.
func (s State) MayHaveFired(due, now time.Time) bool {
	const longestDelay = 5 * time.Minute
	forgotten := len(s.FiredUnix) == keptFires && due.Unix() < slices.Min(s.FiredUnix) && now.Sub(due) > longestDelay
	return forgotten || s.hasFired(due.Unix())
}

// Run is due times at equal steps. A run of one has no step.
type Run struct {
	FirstUnix int64 `cbor:"1,keyasint,omitempty" level:"8"`
	LastUnix  int64 `cbor:"2,keyasint,omitempty" level:"8"`
	Step      int64 `cbor:"3,keyasint,omitempty" level:"8"`
}

func (s State) hasFired(dueUnix int64) bool {
	return slices.Contains(s.FiredUnix, dueUnix) || slices.ContainsFunc(s.FiredRuns, func(r Run) bool {
		return r.FirstUnix <= dueUnix && dueUnix <= r.LastUnix && (dueUnix-r.FirstUnix)%max(r.Step, 1) == 0
	})
}

// withTime changes no slice that an earlier state shares.
func withTime(runs []Run, dueUnix int64) []Run {
	if at := len(runs) - 1; at >= 0 {
		if last, step := runs[at], dueUnix-runs[at].LastUnix; step > 0 && (last.Step == 0 || last.Step == step) {
			return append(runs[:at:at], Run{last.FirstUnix, dueUnix, step})
		}
	}
	return appendKeeping(runs, Run{FirstUnix: dueUnix, LastUnix: dueUnix}, keptFires)
}

// Watch says that a release was committed before a time, and that the state has every claim of a later due time.
type Watch struct {
	Version   int   `cbor:"1,keyasint,omitempty" level:"5"`
	SinceUnix int64 `cbor:"2,keyasint,omitempty" level:"5"`
}

// Missed reports whether a due time is known to have passed under the current release, with no claim.
func (s State) Missed(due time.Time) bool {
	release, deployed := s.Release()
	return deployed && s.Watch.Version == release.Version && s.MayHaveMissed(due)
}

// MayHaveMissed is Missed for a replica that may have yet to apply the release's watch.
func (s State) MayHaveMissed(due time.Time) bool {
	release, _ := s.Release()
	return due.After(release.Created) && due.Unix() > s.Watch.SinceUnix && !s.hasFired(due.Unix())
}

// newWatch returns the one that the current release still needs, if any. The time is read after the state, so after that release's commit.
func (s State) newWatch() Watch {
	if release, _ := s.Release(); len(release.Schedules) > 0 && release.Version != s.Watch.Version {
		return Watch{release.Version, time.Now().Unix()}
	}
	return Watch{}
}

// watchAfterSuspension keeps the times that a suspension has skipped from counting as missed.
func (s State) watchAfterSuspension() Watch {
	if release, _ := s.Release(); len(release.Schedules) > 0 && s.Suspended != 0 {
		return Watch{release.Version, max(s.Watch.SinceUnix, time.Now().Unix())}
	}
	return Watch{}
}

func (s *State) noteFired(dueUnix int64) {
	if len(s.FiredUnix) == keptFires && s.Watch.Version != 0 {
		s.Watch.SinceUnix = max(s.Watch.SinceUnix, s.FiredUnix[0]) // which is about to be forgotten
	}
	if len(s.FiredUnix) == keptFires && s.Level >= format.Eight {
		s.FiredRuns = withTime(s.FiredRuns, s.FiredUnix[0])
	}
	s.FiredUnix = appendKeeping(s.FiredUnix, dueUnix, keptFires)
}
