package ledger

import (
	"slices"
	"time"
)

const (
	// A routine point goes once the gap that it leaves is this many times shorter than its age.
	agePerGap = 5
	// These bound the State, which every wake reads.
	mostPoints, mostReleasesInPoints = 200, 30
	sparedLabels                     = 15
)

// Outlived lists the points that go at this time. A point's age counts from the next one,
// since until then it may have been the present: an app that slept for a year can still undo today's write.
func Outlived(points []Point, now time.Time, keepFor time.Duration) (ids []uint64) {
	var kept []Point
	for i, p := range points {
		until := now
		if i+1 < len(points) {
			until = points[i+1].Time()
		}
		if age := now.Sub(until); age > keepFor || p.Cause.IsRoutine() && len(kept) > 0 && until.Sub(kept[len(kept)-1].Time()).Abs() < age/agePerGap {
			ids = append(ids, p.ID)
		} else {
			kept = append(kept, p)
		}
	}
	return append(ids, beyondBounds(kept)...)
}

// beyondBounds leaves room for one more point. The oldest go first, but the latest labels stay.
func beyondBounds(points []Point) (ids []uint64) {
	var spared, others []Point
	for _, p := range slices.Backward(points) {
		if p.Label != "" && len(spared) < sparedLabels {
			spared = append(spared, p)
		} else {
			others = append(others, p)
		}
	}
	count, versions := 0, map[int]bool{}
	for _, p := range append(spared, others...) {
		if count+1 < mostPoints && (versions[p.Version] || len(versions)+1 < mostReleasesInPoints) {
			count, versions[p.Version] = count+1, true
		} else {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// HistoryNeedsEdit reports whether it is worth a record of its own: the history is over its room, or a point is a day past its time.
func (s State) HistoryNeedsEdit(now time.Time, roomBytes int64) bool {
	release, _ := s.Release()
	points := s.History.Points
	return s.History.Bytes > roomBytes || len(points) > 1 && now.Sub(points[1].Time())-24*time.Hour > release.KeepsHistoryFor()
}
