package volume

import (
	"errors"
	"io"
	"slices"

	"tidewell/internal/store/volume/cow"
)

// Scrub reads and checks every block. It mends the damaged ones, or else reports the replica to OnDamage.
// What it reads goes to paced, whose error ends it.
func (s *Store) Scrub(paced io.Writer) error {
	return s.inspect(func(snap *Snapshot) error {
		_, err := snap.WriteTo(paced)
		return err
	})
}

// DamagedPoints reads every block, and returns the points that have one which no replica can supply.
// It fails if the present has one. It tells OnDamage of neither.
func (s *Store) DamagedPoints() (damaged []uint64, _ error) {
	err := s.inspect(func(snap *Snapshot) error {
		snap.missing = map[cow.Pointer]error{}
		whole := snap.WithoutPoints()
		err := whole.writeAll(&frameWriter{w: io.Discard})
		for _, p := range slices.Backward(snap.points) {
			if err != nil {
				break
			}
			view := snap.of(p)
			if _, err = snap.state.file.Needed(p.Reach); err == nil {
				err = view.writeChanges(&frameWriter{w: io.Discard}, baseline{state: whole.state})
			}
			if errors.Is(err, ErrCorrupt) {
				damaged, err = append(damaged, p.Summary.Index), nil
			} else {
				whole = view
			}
		}
		if snap.pin.Revoked() {
			return errRevoked
		}
		return err
	})
	return damaged, err
}

func (s *Store) inspect(read func(*Snapshot) error) error {
	snap, err := s.Snapshot()
	if err != nil {
		return err
	}
	if snap.state.file != nil {
		err = read(snap)
	}
	return errors.Join(err, snap.Close())
}
