package ledger

import (
	"cmp"
	"slices"
	"time"

	"tidewell/internal/app"
)

const (
	// A routine point goes once the gap that it leaves is this many times shorter than its age.
	agePerGap = 5
	// These bound the State, which every wake reads.
	mostPoints, mostReleasesInPoints = 200, 30
)

// Outlived lists the points that go at this time. A point's age counts from the next one,
// since until then it may have been the present: an app that slept for a year can still undo today's write.
// Points that follow noise fill the gaps between the others, and take the place of none.
func Outlived(points []Point, now time.Time, keepFor time.Duration) (ids []uint64) {
	var kept []Point
	for i, p := range points {
		isNeighbour := func(other Point) bool { return p.Cause == app.AfterNoise || other.Cause != app.AfterNoise }
		next := func(counts func(Point) bool) time.Time {
			if at := slices.IndexFunc(points[i+1:], counts); at >= 0 {
				return points[i+1+at].Time()
			}
			return now
		}
		until, isRedundant := next(isNeighbour), false
		for _, before := range slices.Backward(kept) {
			if isNeighbour(before) {
				isRedundant = until.Sub(before.Time()).Abs() < now.Sub(until)/agePerGap
				break
			}
		}
		if now.Sub(next(func(Point) bool { return true })) > keepFor || p.Cause.IsRoutine() && isRedundant {
			ids = append(ids, p.ID)
		} else {
			kept = append(kept, p)
		}
	}
	return ids
}

// noiseLast returns the points from the newest to the oldest, but those that follow noise after all others, unless one is the newest.
func noiseLast(points []Point) (ordered []Point) {
	var noise []Point
	for i, p := range slices.Backward(points) {
		if p.Cause == app.AfterNoise && i < len(points)-1 {
			noise = append(noise, p)
		} else {
			ordered = append(ordered, p)
		}
	}
	return append(ordered, noise...)
}

// NotForArchive is Outlived for an app without history. It keeps only the newest point and those that uploads build on, and no mark.
func NotForArchive(points []Point, bases []uint64) (ids []uint64) {
	for i, p := range points {
		if p.Cause.Rank() > app.Automatic || i < len(points)-1 && !slices.Contains(bases, p.ID) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// Unneeded lists the automatic points that the archive can do without.
func Unneeded(points []Point, bases []uint64) []Point {
	ids := NotForArchive(points, bases)
	return slices.DeleteFunc(slices.Clone(points), func(p Point) bool { return p.Cause.Rank() > app.Automatic || !slices.Contains(ids, p.ID) })
}

// beyondBounds leaves room for one more point. Automatic ones go first, but for the newest, and then the oldest.
// The recent releases count, whether points name them or not.
func (s State) beyondBounds(points []Point) (excess []Point) {
	var spared, others []Point
	for i, p := range noiseLast(points) {
		if p.Cause.Rank() > app.Automatic || i == 0 {
			spared = append(spared, p)
		} else {
			others = append(others, p)
		}
	}
	count, versions := 0, map[int]bool{}
	for _, release := range s.Releases {
		versions[release.Version] = true
	}
	for _, p := range append(spared, others...) {
		if count+1 < mostPoints && (versions[p.Version] || len(versions) < mostReleasesInPoints) {
			count, versions[p.Version] = count+1, true
		} else {
			excess = append(excess, p)
		}
	}
	return excess
}

// CrowdedOut lists the marks and ways back that the bounds on number are about to drop.
func (s State) CrowdedOut() []Point {
	current, _ := s.Release()
	next := Point{Version: current.Version}
	return slices.DeleteFunc(s.beyondBounds(append(slices.Clip(s.History.Points), next)), func(p Point) bool { return p.Cause.Rank() == app.Automatic })
}

// Thin returns all that an Edit forgets: the outlived points, those that have no room, and those beyond the bounds on number.
// The Squeeze, which is zero if all go in their time, tells of the last two kinds.
func (s State) Thin(outlived []uint64, excess []Point, now time.Time) (forget []uint64, squeeze Squeeze) {
	h := s.History
	rest := slices.DeleteFunc(slices.Clone(h.Points), func(p Point) bool { return slices.Contains(outlived, p.ID) || slices.Contains(excess, p) })
	excess = append(s.beyondBounds(rest), excess...)
	for _, p := range h.Points {
		if slices.Contains(outlived, p.ID) {
			forget = append(forget, p.ID)
		} else if slices.Contains(excess, p) {
			forget = append(forget, p.ID)
			squeeze = Squeeze{UnixMS: now.UnixMilli(), Label: cmp.Or(squeeze.Label, h.Squeeze.Label)}
			if p.Cause.Rank() > app.Automatic {
				squeeze.Label = cmp.Or(p.Label, string(p.Cause))
			}
		}
	}
	return forget, squeeze
}

// HistoryIsOverdue reports whether a point is a day past its time, which is worth a record of its own.
func (s State) HistoryIsOverdue(now time.Time) bool {
	release, _ := s.Release()
	points := s.History.Points
	return len(points) > 1 && now.Sub(points[1].Time().Add(24*time.Hour)) > release.KeepsHistoryFor()
}

// MayExceed reports whether the points were so large, when last counted, that some may have to go.
func (h History) MayExceed(room Room) bool {
	room.AutomaticBytes = cmp.Or(room.AutomaticBytes, room.SmallBytes)
	return h.Bytes > 0 && h.mayExceed(room, h.Bytes)
}
