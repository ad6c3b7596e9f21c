package volume

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/codec"
	"tidewell/internal/store/volume/cow"
)

// ErrNoPoint means that a volume does not keep the point that was asked for.
var ErrNoPoint = errors.New("no such point")

// point is a state that stays readable, and that the volume can go back to. It goes by its Index.
// Point 0 is the empty volume, and is always there.
type point struct {
	Summary summary   `cbor:"1,keyasint"`
	Reach   cow.Reach `cbor:"2,keyasint"`
}

// history is a volume's points, oldest first. They stay encoded, since no wake needs them.
type history struct {
	Points []byte `cbor:"1,keyasint,omitempty"`
	// Thinned says that the block file may still keep slots for points that are gone.
	Thinned bool `cbor:"2,keyasint,omitempty"`
}

func (h history) list() (points []point, _ error) {
	if len(h.Points) == 0 {
		return nil, nil
	}
	if err := codec.Decode(h.Points, &points); err != nil {
		return nil, fmt.Errorf("decode points: %w: %w", ErrCorrupt, err)
	}
	return points, nil
}

func (h history) find(index uint64) (point, error) {
	points, err := h.list()
	if err != nil || index == 0 {
		return point{}, err
	}
	for _, p := range points {
		if p.Summary.Index == index {
			return p, nil
		}
	}
	return point{}, fmt.Errorf("%w: %d", ErrNoPoint, index)
}

func indexesOf(points []point) (indexes []uint64) {
	for _, p := range points {
		indexes = append(indexes, p.Summary.Index)
	}
	return indexes
}

// Points lists the volume's points, oldest first.
func (s *Store) Points() (indexes []uint64, _ error) {
	err := s.view(func(st *state) error {
		points, err := st.history.list()
		indexes = indexesOf(points)
		return err
	})
	return indexes, err
}

// Retain drops the points that are not in keep. If keep has index itself, the present becomes a point.
// It skips and fails as Apply does. The next checkpoint gives the room back.
func (s *Store) Retain(index uint64, keep []uint64) error {
	return s.advance(index, func(st *state) error { return st.retain(keep) })
}

func (st *state) retain(keep []uint64) error {
	points, err := st.history.list()
	if err != nil {
		return err
	}
	had := indexesOf(points)
	for _, index := range keep {
		if index != 0 && index < st.Index && !slices.Contains(had, index) {
			return fmt.Errorf("%w: it lacks point %d", ErrCorrupt, index)
		}
	}
	points = slices.DeleteFunc(points, func(p point) bool { return !slices.Contains(keep, p.Summary.Index) })
	st.history = history{Thinned: st.history.Thinned || len(points) < len(had)}
	if slices.Contains(keep, st.Index) {
		var now point
		if now.Summary, err = st.flush(); err != nil {
			return err
		}
		if now.Reach, err = st.file.Keep(); err != nil {
			return err
		}
		points = append(points, now)
	}
	if len(points) > 0 {
		st.history.Points, err = cbor.Marshal(points)
	}
	return err
}

// Rewind makes the volume what it was at a point, at no cost for its size, and keeps all points.
// It skips and fails as Apply does. No mount may be read afterwards.
func (s *Store) Rewind(index, to uint64) error {
	return s.advance(index, func(st *state) error {
		st.Rewound = index
		return st.revive(to)
	})
}

// Rewound returns the index of the last Rewind, or 0.
func (s *Store) Rewound() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state.Rewound
}

// revive leaves LastInode, so that no number is used twice.
func (st *state) revive(index uint64) error {
	p, err := st.history.find(index)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err) // the log says that it is there
	}
	if err := st.file.Revive(p.Reach); err != nil {
		return err
	}
	then := newState(st.file, p.Summary)
	st.Table, st.Births, st.UsedBytes, st.Orphans = then.Table, then.Births, then.UsedBytes, then.Orphans
	clear(st.changed)
	st.unload()
	return nil
}

// Sweep lets the blocks of dropped points count as the present's alone, ahead of the next checkpoint.
func (s *Store) Sweep() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	return s.sweep()
}

// sweep gives up the slots of the points that are gone. It needs saving, and lets Apply go on while it reads.
func (s *Store) sweep() error {
	for {
		var file *cow.File
		var before history
		if err := s.view(func(st *state) error { file, before = st.file, st.history; return nil }); err != nil || !before.Thinned {
			return err
		}
		points, err := before.list()
		if err != nil {
			return s.report(err)
		}
		var all cow.Set
		for _, p := range points {
			needed, err := file.Needed(p.Reach)
			if err != nil {
				return s.report(err)
			}
			all.Add(needed)
		}
		_ = s.view(func(st *state) error { // the next round meets its error
			if slices.Equal(st.history.Points, before.Points) {
				st.file.KeepOnly(all)
				st.history.Thinned = false
			}
			return nil
		})
	}
}

// HistoryBytes returns what the points take beyond the present. Those that are gone count until the next checkpoint.
func (s *Store) HistoryBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state.file == nil {
		return 0
	}
	return s.state.file.KeptBytes()
}

// SumPoints returns what the first of these points takes beyond the present, then the first two, and so on.
func (s *Store) SumPoints(indexes []uint64) (sums []int64, _ error) {
	snap, err := s.Snapshot()
	if err != nil {
		return nil, err
	}
	defer snap.Close()
	var all cow.Set
	for _, index := range indexes {
		if at := slices.Index(indexesOf(snap.points), index); at >= 0 {
			needed, err := snap.state.file.Needed(snap.points[at].Reach)
			if err != nil {
				return nil, snap.report(err)
			}
			all.Add(needed)
		}
		sums = append(sums, all.BytesBeyond(snap.slots))
	}
	return sums, nil
}

// WithoutPoints returns a view of the present alone. It ends with the snapshot.
func (s *Snapshot) WithoutPoints() *Snapshot { return s.of(point{Summary: s.state.summary}) }

// At is Snapshot for one point, without the others.
func (s *Store) At(index uint64) (*Snapshot, error) {
	delta, err := s.Between(0, index)
	return delta.Snapshot, err
}
