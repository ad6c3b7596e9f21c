package ledger

import (
	"log/slog"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/store/volume"
)

// followHistory has the volumes keep the points that next names, or go back if the record rewinds.
// It opens none that has nothing to do.
func (m *Machine) followHistory(index uint64, record Record, next *State) error {
	before := m.State().History
	target, _ := before.Find(app.Moment{ID: record.Rewind.To})
	for _, part := range app.Durable {
		keep, rewinds := next.History.volumePoints(part), record.Rewinds() && *next.written(part) == index
		if !rewinds && slices.Equal(keep, before.volumePoints(part)) {
			continue
		}
		store, err := m.Volume(part)
		if err != nil {
			return err
		}
		if rewinds {
			err = store.Rewind(index, before.volumePoint(target, part))
			failpoint.Hit("rewind.applied." + string(part))
		} else {
			err = store.Retain(index, keep)
			failpoint.Hit("point.applied." + string(part))
		}
		if err != nil {
			return volumeError("keep the points of", part, err)
		}
		*next.VolumeBytes(part) = store.UsedBytes()
	}
	if record.Kind == KindPoint && record.History.Add.Cause == "" { // its only purpose is room
		m.holdsDeleted.Store(true)
	}
	return nil
}

func (m *Machine) eachVolumeWithPoints(h History, do func(app.Part, *volume.Store) error) error {
	for _, part := range app.Durable {
		if len(h.volumePoints(part)) == 0 {
			continue
		}
		store, err := m.Volume(part)
		if err == nil {
			err = do(part, store)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keptPoints leaves out those that a volume has dropped, as one that is ahead of the state may have.
func (m *Machine) keptPoints(h History) []Point {
	points := slices.Clone(h.Points)
	_ = m.eachVolumeWithPoints(h, func(part app.Part, store *volume.Store) error { // a failure comes again at its first use
		kept, err := store.Points()
		if err == nil {
			points = slices.DeleteFunc(points, func(p Point) bool {
				index := h.volumePoint(p, part)
				return index != 0 && !slices.Contains(kept, index)
			})
		}
		return err
	})
	return points
}

// DamagedPoints returns those that neither this replica nor any that answers can read. It reads the volumes in full.
func (m *Machine) DamagedPoints() (ids []uint64, _ error) {
	history := m.State().History
	if err := m.eachVolumeWithPoints(history, func(part app.Part, store *volume.Store) error {
		damaged, err := store.DamagedPoints()
		for _, p := range history.Points {
			if err == nil && slices.Contains(damaged, history.volumePoint(p, part)) {
				slog.Error("the last copy of a point is damaged", "stack", m.id, "point", p.ID, "label", p.Label, "time", p.Time())
				ids = append(ids, p.ID)
			}
		}
		return err
	}); err != nil {
		return nil, err
	}
	return ids, nil
}
