package bundle

import (
	"context"
	"errors"

	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"tidewell/internal/store/mask"
	"tidewell/internal/store/statefile"
)

const (
	// entryBytes is what a file, folder or link takes besides its content.
	entryBytes = 4096
	// lookEveryBytes is how much is written between two looks at the disk.
	lookEveryBytes  = 1 << 20
	leastLeftInodes = 1000
)

// ErrNoRoom refuses files that would take the room that other apps need.
var ErrNoRoom = errors.New("too little room on a node's disk for these files")

// room admits what is written for one bundle. A nil room admits everything.
type room struct {
	ctx context.Context
	dir string
	// crowds is asked with what has been admitted in all, and what would be left.
	crowds func(takenBytes, freeBytes int64) bool

	takenBytes, lookedAt, entries int64
}

// take admits bytes that are about to be written.
func (r *room) take(bytes int64) error {
	if r == nil {
		return nil
	}
	if r.takenBytes += bytes; r.lookedAt != 0 && r.takenBytes-r.lookedAt < lookEveryBytes {
		return r.ctx.Err()
	}
	r.lookedAt = r.takenBytes
	return r.expect(0)
}

// expect fails early for a file that will not fit. Its bytes are taken as they come, as others write too.
func (r *room) expect(bytes int64) error {
	if r == nil {
		return nil
	}
	var disk unix.Statfs_t
	if err := unix.Statfs(r.dir, &disk); err != nil {
		return err
	}
	if r.crowds(r.takenBytes+bytes, int64(disk.Bavail)*disk.Bsize-bytes) || disk.Files > 0 && int64(disk.Ffree) < max(leastLeftInodes, r.entries) {
		return ErrNoRoom
	}
	return r.ctx.Err()
}

func (r *room) takeEntry(size int64) error {
	if r == nil {
		return nil
	}
	r.entries++
	if err := r.take(entryBytes); err != nil || size < lookEveryBytes {
		return err
	}
	return r.expect(size)
}

// reading takes room for whatever is read from source.
func (r *room) reading(source io.Reader) io.Reader { return roomReader{source, r} }

type roomReader struct {
	source io.Reader
	room   *room
}

func (r roomReader) Read(p []byte) (int, error) {
	n, err := r.source.Read(p)
	if full := r.room.take(int64(n)); full != nil {
		return 0, full
	}
	return n, err
}

// wholeDisk is the room of files that a release needs.
func (s *Store) wholeDisk() *room {
	return &room{ctx: context.Background(), dir: s.scratch, crowds: func(_, free int64) bool { return free < statefile.LeastLeftBytes }}
}

// shareOf returns the room of a tenant that has so much in other bundles already.
func (s *Store) shareOf(ctx context.Context, heldBytes int64) *room {
	return &room{ctx: ctx, dir: s.scratch, crowds: func(taken, free int64) bool { return statefile.Crowds(heldBytes+taken, free) }}
}

// Size returns about how much of the disk a bundle takes beside its lenders, were it not pooled, or zero if this node lacks it.
func (s *Store) Size(digest string) (total int64) {
	if size, ok := s.sizes.Get(digest); ok {
		return size
	}
	if _, ok := s.Dir(digest); !ok {
		return 0
	} else if size, ok := s.recordedSize(digest); ok {
		return size
	}
	borrows, home := s.Borrows(digest), filepath.Join(s.bundles, digest)
	_ = filepath.WalkDir(home, func(name string, entry fs.DirEntry, err error) error {
		if name == filepath.Join(home, mask.FolderName) {
			return fs.SkipDir // their sizes are holes
		} else if err == nil {
			if info, err := entry.Info(); err == nil && (!borrows || info.IsDir() || info.Sys().(*syscall.Stat_t).Nlink == 1) {
				total += info.Size() + entryBytes
			}
		}
		return nil
	})
	s.sizes.Add(digest, total)
	return total
}

// SizeOfAll returns about how much of the disk some bundles take, with their lenders.
func (s *Store) SizeOfAll(digests []string) (total int64) {
	for _, digest := range s.WithLenders(digests) {
		total += s.Size(digest)
	}
	return total
}
