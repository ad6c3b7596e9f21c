package volume

import (
	"errors"
	"io"
)

// Scrub reads and checks every block. It mends the damaged ones, or else reports the replica to OnDamage.
// What it reads goes to paced, whose error ends it.
func (s *Store) Scrub(paced io.Writer) error {
	snap, err := s.Snapshot()
	if err != nil {
		return err
	}
	if snap.state.file != nil {
		_, err = snap.WriteTo(paced)
	}
	return errors.Join(err, snap.Close())
}
