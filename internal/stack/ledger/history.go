package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/format"
)

// ErrNoPoint means that the history has none by that name, or none that old.
var ErrNoPoint = errors.New("no such point")

// PointParts are those whose volumes every point holds. For the cache's, see History.WithCache.
var PointParts = []app.Part{app.Web, app.DB}

// Point is the database, the files and the release at one index of the log, which is its ID.
// The tags are for an Edit; see Points for the rest.
type Point struct {
	ID      uint64    `cbor:"-"`
	UnixMS  int64     `cbor:"1,keyasint,omitempty" level:"5"`
	Cause   app.Cause `cbor:"2,keyasint,omitempty" level:"5"`
	Label   string    `cbor:"3,keyasint,omitempty" level:"5"`
	Version int       `cbor:"-"`
	// The volumes' own points. One that has not changed serves again, and 0 is an empty volume.
	Data, DB uint64 `cbor:"-"`
}

// Time is by the clock of the node that made the point.
func (p Point) Time() time.Time { return time.UnixMilli(p.UnixMS).UTC() }

// Volume points to what a part's volume calls the point.
func (p *Point) Volume(part app.Part) *uint64 {
	switch part {
	case app.DB:
		return &p.DB
	case app.Cache:
		return new(uint64)
	}
	return &p.Data
}

// History is the past that a stack can go back to.
type History struct {
	Points Points `cbor:"1,keyasint,omitempty" level:"5"` // oldest first
	// Releases are those that points name, and that the State has otherwise forgotten.
	Releases []app.Release `cbor:"2,keyasint,omitempty" level:"5"`
	// Bytes is about what the points took beyond the present, at the last Edit.
	Bytes   int64   `cbor:"3,keyasint,omitempty" level:"5"`
	Squeeze Squeeze `cbor:"4,keyasint,omitzero" level:"5"`
	// WithCache has the IDs of the points that hold a durable cache too: the ways back from rewinds.
	WithCache []uint64 `cbor:"30,keyasint,omitempty" level:"6"`
	// Offered are the few points, kept or forgotten, at which the archive may stand. They hold no data.
	Offered Points `cbor:"31,keyasint,omitzero" level:"6,optional"`
}

// Squeeze tells the owner when points last went for lack of room, and the latest label that has gone that way.
type Squeeze struct {
	UnixMS int64  `cbor:"1,keyasint,omitempty" level:"5"`
	Label  string `cbor:"2,keyasint,omitempty" level:"5"`
}

// Edit is a change of the history. The owner decides it, so replicas need not agree on how points thin out.
type Edit struct {
	// Add, if it has a cause, is a new point. The replicas fill in all but its time, cause and label.
	Add     Point    `cbor:"1,keyasint,omitzero" level:"5"`
	Forget  []uint64 `cbor:"2,keyasint,omitempty" level:"5"`
	Bytes   int64    `cbor:"3,keyasint,omitempty" level:"5"`
	Squeeze Squeeze  `cbor:"4,keyasint,omitzero" level:"5"`
	// Offered, unless it is empty, replaces the History's.
	Offered Points `cbor:"31,keyasint,omitzero" level:"6,optional"`
}

// Find returns the latest point that has the ID or the label, or that was made by the time.
func (h History) Find(m app.Moment) (Point, error) {
	for _, p := range slices.Backward(h.Points) {
		if p.ID == m.ID || m.Label != "" && p.Label == m.Label || !p.Time().After(m.Time) {
			return p, nil
		}
	}
	switch {
	case len(h.Points) == 0:
		return Point{}, fmt.Errorf("%w: the app has none", ErrNoPoint)
	case m.ID != 0:
		return Point{}, fmt.Errorf("%w: none has the number %d", ErrNoPoint, m.ID)
	case m.Label != "":
		return Point{}, fmt.Errorf("%w: %.110q is no label, nor a time such as 10m or 2030-01-31T12:00:00Z", ErrNoPoint, m.Label)
	}
	return Point{}, fmt.Errorf("%w: the oldest is from %s", ErrNoPoint, h.Points[0].Time().Format(time.RFC3339))
}

// Made returns the point that an Edit has added.
func (h History) Made(added Point) (Point, error) {
	for _, p := range slices.Backward(h.Points) {
		if p.UnixMS == added.UnixMS && p.Cause == added.Cause && p.Label == added.Label {
			return p, nil
		}
	}
	return Point{}, fmt.Errorf("%w: it has already gone to make room", ErrNoPoint)
}

// AllReleases is Releases, after the older ones that points name.
func (s State) AllReleases() []app.Release { return slices.Concat(s.History.Releases, s.Releases) }

// FindRelease looks among AllReleases.
func (s State) FindRelease(version int) (app.Release, bool) {
	for _, release := range s.AllReleases() {
		if release.Version == version {
			return release, true
		}
	}
	return app.Release{}, false
}

// LargestDiskBytes is the highest limit since the oldest point, so that going back to a lower one does not drop the way forward.
func (s State) LargestDiskBytes() int64 {
	current, _ := s.Release()
	largest := cmp.Or(current.Limits.DiskBytes, app.DefaultDiskBytes)
	for _, release := range s.AllReleases() {
		if len(s.History.Points) > 0 && release.Version >= s.History.Points[0].Version {
			largest = max(largest, cmp.Or(release.Limits.DiskBytes, app.DefaultDiskBytes))
		}
	}
	return largest
}

// Newest is zero if there is no point.
func (h History) Newest() Point {
	if len(h.Points) == 0 {
		return Point{}
	}
	return h.Points[len(h.Points)-1]
}

// DiffersFromNewestPoint reports whether a point would hold anything new.
func (s State) DiffersFromNewestPoint() bool {
	release, _ := s.Release()
	p := s.History.Newest()
	return p.Version != release.Version || p.Data != s.DataWritten || p.DB != s.DBWritten
}

// volumePoint is Point.Volume for any durable part.
func (h History) volumePoint(p Point, part app.Part) uint64 {
	if part == app.Cache && slices.Contains(h.WithCache, p.ID) {
		return p.ID
	}
	return *p.Volume(part)
}

// RewindKeepsCache reports whether the way back from a rewind would have the cache.
func (s State) RewindKeepsCache() bool { return s.DurableCache && s.Level >= format.Six }

// IsWayBackWithCache is false for the point of a rewind that made no release, and so has failed.
func (s State) IsWayBackWithCache(id uint64) bool {
	current, _ := s.Release()
	p, _ := s.History.Find(app.Moment{ID: id})
	return slices.Contains(s.History.WithCache, id) && p.Version != current.Version
}

// volumePoints lists those that a part's volume must keep, in order.
func (h History) volumePoints(part app.Part) (indexes []uint64) {
	for _, p := range h.Points {
		if index := h.volumePoint(p, part); index != 0 {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (s *State) editHistory(index uint64, edit Edit) {
	points := slices.DeleteFunc(slices.Clone(s.History.Points), func(p Point) bool { return slices.Contains(edit.Forget, p.ID) })
	withCache := slices.DeleteFunc(slices.Clone(s.History.WithCache), func(id uint64) bool { return slices.Contains(edit.Forget, id) })
	if p, newest := edit.Add, s.History.Newest(); p.Cause != "" {
		release, _ := s.Release()
		p.ID, p.Version = index, release.Version
		for _, part := range PointParts {
			if written := s.written(part); *written != *newest.Volume(part) {
				*written = index
			}
			*p.Volume(part) = *s.written(part)
		}
		points = append(points, p)
		if p.Cause == app.BeforeRewind { // no earlier one is still under way
			withCache = slices.DeleteFunc(withCache, func(id uint64) bool { return !s.IsWayBackWithCache(id) })
		}
		if p.Cause == app.BeforeRewind && s.RewindKeepsCache() {
			withCache, s.CacheWritten = append(withCache, index), index
		}
	}
	if len(edit.Offered) > 0 {
		s.History.Offered = edit.Offered
	}
	s.History.WithCache = withCache
	s.History.Points, s.History.Bytes, s.History.Squeeze = points, edit.Bytes, cmp.Or(edit.Squeeze, s.History.Squeeze)
	s.keepReleases(s.AllReleases())
}

// keepReleases forgets those that are neither recent nor named by a point.
func (s *State) keepReleases(all []app.Release) {
	old := max(0, len(all)-KeptReleases)
	s.Releases, s.History.Releases = all[old:], nil
	for _, release := range all[:old] {
		if slices.ContainsFunc(s.History.Points, func(p Point) bool { return p.Version == release.Version }) {
			s.History.Releases = append(s.History.Releases, release)
		}
	}
}

// mayRewind rules out an image: it would remember what the volumes no longer have.
func (s *State) mayRewind(r Record) bool {
	_, err := s.History.Find(app.Moment{ID: r.Rewind.To})
	return err == nil && r.Kind == KindSeal && len(r.Seal.Sealed.Parts) == 0 && r.History == nil
}

// rewind adds a point, or a later search by time would find the abandoned one.
func (s *State) rewind(index uint64, r Rewind) {
	p, _ := s.History.Find(app.Moment{ID: r.To})
	for _, part := range PointParts {
		if written := s.written(part); *written != *p.Volume(part) {
			*written = index
		}
	}
	p.ID, p.UnixMS, p.Cause, p.Label, p.Version = index, r.UnixMS, app.AfterRewind, "", s.Releases[len(s.Releases)-1].Version
	s.History.Points = append(slices.Clip(s.History.Points), p)
	if s.DurableCache = r.LoadCache && slices.Contains(s.History.WithCache, r.To); s.DurableCache {
		s.CacheWritten = index
	}
}
