package backup

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"tidewell/internal/host/pgdump"
)

var errNoRoomToSpool = errors.New("the dump must be loaded out of its order, and the node's disk has no room for that")

// spool is a nameless file beside the trials, which leaves them more room than it takes.
type spool struct {
	keeper       *Keeper
	dir          string
	largestBytes int64  // of a volume
	allBytes     *int64 // of the load's spools

	file  *os.File
	bytes int64
	err   error
}

// spools returns the source of one load's.
func (k *Keeper) spools() func() pgdump.Spool {
	dir, allBytes := filepath.Join(k.opts.Dir, TrialsFolder), new(int64)
	return func() pgdump.Spool {
		s := &spool{keeper: k, dir: dir, allBytes: allBytes}
		if s.err = os.MkdirAll(dir, 0o700); s.err == nil {
			s.file, s.err = os.CreateTemp(dir, "")
		}
		if s.err == nil {
			s.largestBytes, s.err = k.largestGrowingVolume(dir), os.Remove(s.file.Name())
		}
		return s
	}
}

func (s *spool) Write(p []byte) (n int, _ error) {
	if s.err == nil && !s.keeper.hasRoomToTry(s.dir, *s.allBytes, s.largestBytes+RestoreRoom**s.allBytes) {
		s.err = errNoRoomToSpool
	} else if s.err == nil {
		n, s.err = s.file.Write(p)
		s.bytes += int64(n)
		*s.allBytes += int64(n)
	}
	if s.err != nil {
		_ = s.Close()
	}
	return n, s.err
}

func (s *spool) Reread() (io.Reader, error) { return io.NewSectionReader(s.file, 0, s.bytes), s.err }

// Close can be repeated.
func (s *spool) Close() error {
	_ = s.file.Close() // nothing of it is wanted
	*s.allBytes -= s.bytes
	s.bytes = 0
	return nil
}
