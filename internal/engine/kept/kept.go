// Package kept holds a node's copies of the system's files that images map, one for each
// content, so that an image can wake after a package update has replaced them.
//
// A copy is a read-only file whose name is its digest. It is checked before its first use.
package kept

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/damage"
	"tidewell/internal/engine/proc"
	"tidewell/internal/pace"
	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

const (
	// reserveBytes of the disk are left to what cannot do without them.
	reserveBytes = 1 << 30
	// leastReserveBytes are left by a copy of libraries, without which a server may load those of another build.
	leastReserveBytes = 128 << 20
	maxCopyBytes      = 512 << 20
	copyAfter         = 10 * time.Second
	tempPattern       = "new-*"
)

// ErrChanged says that a sandbox shows another file than the one that an image was saved with.
var ErrChanged = errors.New("has changed")

// File is a file as it was installed when an image was saved. One without a path is an archive: see KeepLibraries.
type File struct {
	Path                  string
	SizeBytes, ModifiedNs int64
	Digest                Digest
}

// IsInstalled reports whether the machine still has that content at that path.
func (f File) IsInstalled() bool {
	var stat unix.Stat_t
	return unix.Stat(f.Path, &stat) == nil && f.Matches(&stat, func() Digest { return DigestOf(f.Path, &stat) })
}

// Matches reports whether a file has f's content. A tenant's own file has no digest, nor has a large one in an image of an earlier release.
func (f File) Matches(stat *unix.Stat_t, digest func() Digest) bool {
	if stat.Size != f.SizeBytes || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return false
	} else if f.Digest == (Digest{}) {
		return stat.Mtim.Nano() == f.ModifiedNs
	}
	return digest() == f.Digest
}

// MayBeKept reports whether a store would take a copy.
func (f File) MayBeKept() bool { return f.Digest != (Digest{}) && f.SizeBytes <= maxCopyBytes }

// Store is a folder of copies.
type Store struct {
	// Covers reports whether a path is of the system's, and so the same in a sandbox as outside.
	Covers func(path string) bool

	dir     string
	logger  *slog.Logger
	pace    *pace.Scheduler
	open    context.Context // ends at Close
	hurry   context.CancelFunc
	writing sync.WaitGroup
	turn    sync.Mutex // of the copies in the background

	archiving sync.Mutex             // guards archives, and the unpacking of one
	archives  map[fileVersion]Digest // by folder

	mu     sync.Mutex
	copies map[string]*entry // by name
}

type entry struct {
	written func() error // waits until the copy is durable
	wanted  time.Time
	pending bool
}

// Open opens the store in dir, which it makes if need be.
func Open(dir string, covers func(path string) bool, pace *pace.Scheduler, logger *slog.Logger) (*Store, error) {
	err := os.MkdirAll(dir, 0o700)
	if err == nil {
		dir, err = filepath.Abs(dir)
	}
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir) // as /proc will show it
	}
	found, listErr := os.ReadDir(dir)
	if err := errors.Join(err, listErr); err != nil {
		return nil, fmt.Errorf("open the folder of kept files: %w", err)
	}
	s := &Store{Covers: covers, dir: dir, pace: pace, logger: logger, copies: map[string]*entry{}, archives: map[fileVersion]Digest{}}
	s.open, s.hurry = context.WithCancel(context.Background())
	for _, file := range found { // nobody wants a half-written one, so Collect takes it
		if file.IsDir() { // it was unpacked without a sync
			_ = os.RemoveAll(filepath.Join(dir, file.Name()))
			continue
		}
		s.copies[file.Name()] = &entry{written: func() error { return nil }, wanted: time.Now()}
	}
	return s, nil
}

// IsCopy reports whether a path lies in the store.
func (s *Store) IsCopy(path string) bool { return filepath.Dir(path) == s.dir }

// IsFormer reports whether a mapping that /proc gives this name is of a system file that is no longer installed.
func (s *Store) IsFormer(name string) bool {
	path, deleted := strings.CutSuffix(name, proc.DeletedSuffix)
	return s.IsCopy(path) || deleted && s.Covers(path)
}

// Want saves a copy from Collect for now, and reports whether there is one or one is being made.
func (s *Store) Want(digest Digest) bool { return s.want(digest) != nil }

func (s *Store) want(digest Digest) *entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.copies[digest.String()]
	if e != nil {
		e.wanted = time.Now()
	}
	return e
}

// Keep sees to it that there is a copy of the file at path. It has opened the file when it returns,
// and copies it later, or when the function is called.
func (s *Store) Keep(digest Digest, path string) (written func() error) {
	if e := s.want(digest); e != nil {
		return e.written
	}
	source, err := os.Open(path)
	if err != nil {
		return func() error { return err }
	}
	return s.keepFrom(digest, source, reserveBytes+maxCopyBytes)
}

// KeepLater is Keep for a copy that nobody waits for. It reads the installed file if that has the content:
// a link into a sandbox would hold that sandbox's mounts meanwhile, and the former files on which they are mounted.
func (s *Store) KeepLater(f File, link string) {
	if s.Want(f.Digest) {
		return
	}
	if fd, err := unix.Open(f.Path, unix.O_PATH|unix.O_CLOEXEC, 0); err == nil {
		defer unix.Close(fd)
		if f.Path = fmt.Sprint("/proc/self/fd/", fd); f.IsInstalled() {
			link = f.Path
		}
	}
	s.Keep(f.Digest, link)
}

func (s *Store) keepFrom(digest Digest, source io.ReadCloser, neededBytes int64) (written func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.copies[digest.String()]; e != nil {
		_ = source.Close()
		return e.written
	}
	e := &entry{wanted: time.Now(), pending: true}
	var unawaited atomic.Bool
	e.written = sync.OnceValue(func() error {
		err := errors.Join(s.write(digest, source, neededBytes, unawaited.Load()), source.Close())
		if err != nil {
			s.logger.Debug("file was not kept", "error", err)
			s.drop(digest.String(), e)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		e.pending = false
		return err
	})
	s.copies[digest.String()] = e
	s.writing.Go(func() {
		s.inTurn(func() error {
			unawaited.Store(true)
			return e.written()
		})
	})
	return e.written
}

// inTurn keeps a copy that nobody waits for out of the way of the sleep, or the hand-over, that has asked for it.
func (s *Store) inTurn(write func() error) {
	wait.For(s.open, copyAfter)
	s.turn.Lock()
	defer s.turn.Unlock()
	s.pace.MakeWay(s.open, "")
	_ = write()
}

// Put stores a copy that comes from elsewhere.
func (s *Store) Put(digest Digest, source io.Reader) error {
	if err := s.write(digest, source, reserveBytes+maxCopyBytes, false); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies[digest.String()] = &entry{written: func() error { return nil }, wanted: time.Now()}
	return nil
}

// write fails unless the disk has neededBytes free. A paced write makes way for wakes, so none may wait for it.
func (s *Store) write(digest Digest, source io.Reader, neededBytes int64, paced bool) error {
	var disk unix.Statfs_t
	if err := unix.Statfs(s.dir, &disk); err != nil {
		return err
	} else if int64(disk.Bavail)*disk.Bsize < neededBytes {
		return errors.New("the disk is nearly full")
	}
	file, err := os.CreateTemp(s.dir, tempPattern)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, io.LimitReader(source, maxCopyBytes))
	sync := (*os.File).Sync
	if paced {
		sync = s.pace.SyncNew
	}
	if err = errors.Join(err, file.Chmod(0o555), sync(file)); err == nil {
		err = check(file, digest)
	}
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // it may never be read
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), filepath.Join(s.dir, digest.String())); err != nil {
		return err
	}
	return statefile.SyncDir(s.dir)
}

func check(file *os.File, digest Digest) error {
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return err
	}
	if found, err := ReadDigest(file.Name(), &stat); err != nil {
		return err
	} else if found != digest {
		return fmt.Errorf("%s does not have the content %v", file.Name(), digest)
	}
	return nil
}

// Open returns a copy for reading. One that turns out to be damaged is forgotten, so that it is made again.
func (s *Store) Open(digest Digest) (*os.File, error) {
	e := s.want(digest)
	if e == nil {
		return nil, os.ErrNotExist
	} else if err := e.written(); err != nil {
		return nil, err
	}
	file, err := os.Open(filepath.Join(s.dir, digest.String()))
	if err == nil {
		err = check(file, digest)
	}
	if err != nil {
		_ = file.Close()
		if damage.Proved(err) {
			s.drop(digest.String(), e)
		}
		return nil, err
	}
	return file, nil
}

func (s *Store) drop(name string, e *entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.copies[name] == e {
		delete(s.copies, name)
	}
}

// HasUnwanted reports whether Collect would delete anything.
func (s *Store) HasUnwanted(since time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.copies {
		if e.unwanted(since) {
			return true
		}
	}
	return false
}

func (e *entry) unwanted(since time.Time) bool { return e.wanted.Before(since) && !e.pending }

// Collect deletes the copies that nothing has wanted since the given time. A process that maps one keeps its content.
func (s *Store) Collect(since time.Time) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, e := range s.copies {
		if e.unwanted(since) {
			delete(s.copies, name)
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, name)), os.RemoveAll(filepath.Join(s.dir, name+unpackedSuffix)))
		}
	}
	return err
}

// Close makes the copies that have been put off, since packages are often updated while a node is stopped.
func (s *Store) Close() {
	s.hurry()
	s.writing.Wait()
}
