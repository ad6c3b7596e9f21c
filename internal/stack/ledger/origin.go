package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/store/statefile"
)

// offersFolder is where a replica of a new stack has the volumes that its parent's replica on the same node has lent it.
const offersFolder = "offers"

// Origin is the point of another stack from which a fork began.
type Origin struct {
	Parent app.ID `cbor:"1,keyasint,omitempty" level:"5"`
	At     Points `cbor:"2,keyasint,omitempty" level:"5"` // just one
	// Depth is 1 unless the parent is a fork too.
	Depth int `cbor:"3,keyasint,omitempty" level:"5"`
	// ExpiresUnix, unless zero, is when the fork is to be destroyed.
	ExpiresUnix int64 `cbor:"4,keyasint,omitempty" level:"5"`
	// Departed says that the fork has been written to since.
	Departed bool `cbor:"5,keyasint,omitempty" level:"6"`
}

// Point returns where in its parent's history the fork began.
func (o Origin) Point() Point { return History{Points: o.At}.Newest() }

// IsBlank reports whether the stack has neither a release nor a file, and so can become a fork.
func (s State) IsBlank() bool {
	return len(s.Releases) == 0 && s.DataWritten+s.DBWritten+s.CacheWritten == 0
}

func (m *Machine) offerPath(origin Origin, part app.Part) string {
	return filepath.Join(m.dir, offersFolder, fmt.Sprint(origin.Parent, ".", origin.Point().ID, ".", part))
}

// Lend durably prepares a blank replica for the record with that origin. One that meets the record unprepared is rebuilt from the others.
func (m *Machine) Lend(origin Origin, to *Machine) error {
	// Not MkdirAll, which would bring back the folder of a replica that has just been destroyed.
	if err := os.Mkdir(filepath.Join(to.dir, offersFolder), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	var loans errgroup.Group
	point := origin.Point()
	for _, part := range PointParts {
		loans.Go(func() error {
			store, err := m.Volume(part)
			if index := *point.Volume(part); err == nil && index != 0 {
				err = store.Lend(index, to.offerPath(origin, part))
			}
			return err
		})
	}
	return errors.Join(statefile.SyncDir(to.dir), loans.Wait())
}

func (m *Machine) adoptOffers(index uint64, next *State) error {
	for _, part := range PointParts {
		if *next.written(part) != index {
			continue
		}
		store, err := m.Volume(part)
		if err != nil {
			return err
		}
		if err := store.Adopt(index, m.offerPath(next.Origin, part)); err != nil {
			return volumeError("fork", part, err)
		}
		*next.VolumeBytes(part) = store.UsedBytes()
		failpoint.Hit("fork.applied." + string(part))
	}
	return nil
}

// dropOffers lets go of the parent's blocks once no record can need the offers.
func (m *Machine) dropOffers(applied State) {
	if !applied.IsBlank() {
		_ = os.RemoveAll(filepath.Join(m.dir, offersFolder)) // or else at the next checkpoint
	}
}

func (s *State) beginAsFork(index uint64, origin Origin) {
	point := origin.Point()
	s.Origin = origin
	for _, part := range PointParts {
		if *point.Volume(part) != 0 {
			*s.written(part) = index
		}
	}
}
