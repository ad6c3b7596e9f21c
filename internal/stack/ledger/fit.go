package ledger

import (
	"cmp"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/store/volume"
)

// Room is what a stack's points may take beyond the present and the rewinds' points, which no room drops.
type Room struct {
	// Bytes is the app's own bound.
	Bytes int64
	// AutomaticBytes is what the disks can spare for automatic points, beyond all others. With none, a disk is short.
	AutomaticBytes int64
	// SmallBytes is what they may take even of a short disk.
	SmallBytes int64
	// ArchiveBytes is what a short disk can still spare for the points that the archive needs.
	ArchiveBytes int64
	// RestingBytes is the same while nothing can be overwritten.
	RestingBytes int64
	// IsBelowFloor says that both come out of the disk's margin.
	IsBelowFloor bool
	// BundleBytes returns what some releases' files take together.
	BundleBytes func(digests []string) int64
}

// byWorth orders points by how late they go: by rank, and then as noiseLast does.
// The ways back from so many of the last restores count as a rewind's, since each may hold all of both volumes.
func byWorth(points []Point, restores int) []Point {
	points = noiseLast(points)
	for i, p := range points {
		if p.Cause == app.BeforeRestore && restores > 0 {
			points[i].Cause = app.BeforeRewind
			restores--
		}
	}
	slices.SortStableFunc(points, func(a, b Point) int { return cmp.Compare(b.Cause.Rank(), a.Cause.Rank()) })
	return points
}

// sparedRestores counts the restores whose points are outside the room: the last, which may have failed or repeated another,
// and those before it up to the one with which they fill a room of their own.
func (m *Machine) sparedRestores(s State, room Room) (int, error) {
	points := slices.DeleteFunc(slices.Clone(s.History.Points), func(p Point) bool { return p.Cause != app.BeforeRestore })
	if len(points) <= 2 {
		return len(points), nil
	}
	slices.Reverse(points)
	sums, err := m.sumPoints(s, points, room)
	if fills := slices.IndexFunc(sums, func(sum int64) bool { return sum-sums[0] > room.Bytes }); fills >= 0 {
		return fills + 1, err
	}
	return len(points), err
}

// Fit returns the points that must go for the rest to fit in a room, and what the rest take.
func (m *Machine) Fit(s State, room Room) (excess []Point, bytes int64, err error) {
	bytes = s.releaseBytes(s.History.Points, room)
	err = m.eachVolumeWithPoints(s.History, func(_ app.Part, store *volume.Store) error {
		bytes += store.HistoryBytes()
		return nil
	})
	if err != nil || !s.History.mayExceed(room, bytes) {
		return nil, bytes, err
	}
	restores, err := m.sparedRestores(s, room)
	if err != nil {
		return nil, 0, err
	}
	points := byWorth(s.History.Points, restores)
	sums, err := m.sumPoints(s, points, room)
	if err != nil {
		return nil, 0, err
	}
	count, bytes := room.holds(points, sums)
	return points[count:], bytes, nil
}

// mayExceed reports whether points that take so much in all are worth counting one by one.
func (h History) mayExceed(room Room, bytes int64) bool {
	return bytes > room.Bytes || bytes >= room.AutomaticBytes && slices.ContainsFunc(h.Points, func(p Point) bool { return p.Cause.Rank() == app.Automatic })
}

// holds returns how many points stay, given them by worth with their running sums, and what they take.
// Automatic ones leave an eighth free, so that they are seldom counted.
func (r Room) holds(points []Point, sums []int64) (count int, bytes int64) {
	var rewindBytes, askedBytes int64
	for i, p := range points {
		switch p.Cause.Rank() {
		case app.OfRewind:
			rewindBytes = sums[i]
		case app.Asked:
			if askedBytes = sums[i] - rewindBytes; askedBytes > r.Bytes {
				return i, bytes
			}
		case app.Automatic:
			if left := min(r.Bytes-askedBytes, r.AutomaticBytes); sums[i]-rewindBytes-askedBytes >= left-left/8 {
				return i, bytes
			}
		}
		bytes = sums[i]
	}
	return len(points), bytes
}

// AbandonedBytes returns what the ways back from earlier rewinds hold beyond the present, but for one of them.
// It leaves out the cache, which is outside the app's bound.
func (m *Machine) AbandonedBytes(s State, except uint64, room Room) (int64, error) {
	s.History.WithCache = nil
	points := slices.DeleteFunc(slices.Clone(s.History.Points), func(p Point) bool { return p.Cause != app.BeforeRewind || p.ID == except })
	if len(points) == 0 {
		return 0, nil
	}
	sums, err := m.sumPoints(s, points, room)
	return sums[len(sums)-1], err
}

// sumPoints returns what the first point takes beyond the present, then the first two, and so on.
func (m *Machine) sumPoints(s State, points []Point, room Room) ([]int64, error) {
	totals, seen := make([]int64, len(points)), map[int]bool{}
	for i, p := range points {
		if seen[p.Version] {
			totals[i] = totals[i-1]
		} else {
			totals[i], seen[p.Version] = s.releaseBytes(points[:i+1], room), true
		}
	}
	return totals, m.eachVolumeWithPoints(s.History, func(part app.Part, store *volume.Store) error {
		var indexes []uint64
		for _, p := range points {
			indexes = append(indexes, s.History.volumePoint(p, part))
		}
		sums, err := store.SumPoints(indexes)
		for i, sum := range sums {
			totals[i] += sum
		}
		return err
	})
}

// releaseBytes returns what the files take that these points keep, and no recent release does.
func (s State) releaseBytes(points []Point, room Room) int64 {
	var old, recent []string
	for _, release := range s.History.Releases {
		if slices.ContainsFunc(points, func(p Point) bool { return p.Version == release.Version }) {
			old = append(old, release.Bundle)
		}
	}
	if len(old) == 0 {
		return 0
	}
	for _, release := range s.Releases {
		recent = append(recent, release.Bundle)
	}
	return max(0, room.BundleBytes(append(old, recent...))-room.BundleBytes(recent))
}
