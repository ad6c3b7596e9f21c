package pace

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/store/statefile"
)

// Freeing a large file at once can stall the whole disk, which is told to discard all of it.
const (
	// freeStepBytes are freed in one turn, which then rests restFactor times as long, since nobody waits for it.
	freeStepBytes, restFactor = 4 << 20, 3
	// The trash holds at most mostTrashFiles, and a part of the disk's free room.
	mostTrashFiles, trashShare = 256, 8
	// leastFreeToWait is twice the margin below which a disk is short for every app.
	leastFreeToWait = 512 << 20
)

// trash holds deleted files open while they are freed step by step.
type trash struct {
	mu    sync.Mutex // guards the fields below
	files []doomed   // the first is being freed
	bytes int64
}

type doomed struct {
	*os.File
	bytes int64
}

// RemoveAll is os.RemoveAll, but the room of large files comes back a little later.
func (s *Scheduler) RemoveAll(path string) error {
	var held []func()
	if s != nil {
		_ = filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() || len(held) == mostTrashFiles {
				return nil // the removal meets the same error
			}
			if info, err := entry.Info(); err == nil && info.Size() > freeStepBytes {
				held = append(held, s.FreeLater(path))
			}
			return nil
		})
	}
	err := os.RemoveAll(path)
	for _, free := range held {
		free()
	}
	return err
}

// FreeLater holds a file that is about to be deleted. Call free once it has been, or if that failed.
func (s *Scheduler) FreeLater(path string) (free func()) {
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nothing
	}
	return func() {
		if s == nil || !s.keepInTrash(file) {
			_ = file.Close()
		}
	}
}

func (s *Scheduler) keepInTrash(file *os.File) bool {
	var st unix.Stat_t
	if unix.Fstat(int(file.Fd()), &st) != nil || st.Nlink > 0 || st.Blocks*512 <= freeStepBytes {
		return false
	}
	t, d, room := &s.trash, doomed{file, st.Blocks * 512}, roomForTrash(file)
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.files) == mostTrashFiles || t.bytes+d.bytes > room {
		return false
	}
	if t.files, t.bytes = append(t.files, d), t.bytes+d.bytes; len(t.files) == 1 {
		go s.emptyTrash(d)
	}
	return true
}

func roomForTrash(file *os.File) int64 {
	var disk unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &disk) != nil {
		return 0
	}
	return int64(disk.Bavail) * disk.Bsize / trashShare
}

func (s *Scheduler) emptyTrash(next doomed) {
	for t := &s.trash; next.File != nil; {
		s.shrink(next.File, func() bool { return t.heldBytes() <= roomForTrash(next.File) })
		_ = next.Close()
		t.mu.Lock()
		if t.files, t.bytes, next = t.files[1:], t.bytes-next.bytes, (doomed{}); len(t.files) > 0 {
			next = t.files[0]
		}
		t.mu.Unlock()
	}
}

// shrink gives up once the disk needs the room.
func (s *Scheduler) shrink(file *os.File, mayWait func() bool) {
	info, err := file.Stat()
	if err != nil || !isOnlyOpener(file) {
		return
	}
	for size := info.Size() - freeStepBytes; size > 0 && err == nil && mayWait(); size -= freeStepBytes {
		err = file.Truncate(size)
		s.restAfterFreeing()
	}
}

// restAfterFreeing follows each freeStepBytes. The disk hears of them only with the next sync, and may hold up the one after.
func (s *Scheduler) restAfterFreeing() {
	done := s.turnOrGo(Background, pieceBytes)
	began := time.Now()
	if s.probe != nil {
		_ = s.probe() // only its time is wanted
	}
	done()
	s.disk.ownWork.noteChore(freeStepBytes, time.Now())
	time.Sleep(min(restFactor*time.Since(began), time.Second))
}

// Empty deletes the files beneath dir step by step, for as long as the disk can wait for their room. It may leave some, and leaves all folders.
func (s *Scheduler) Empty(dir string) {
	if s == nil {
		return
	}
	mayWait := func() bool { free, err := statefile.FreeBytes(dir); return err == nil && free > leastFreeToWait }
	var freedBytes int64
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		var st unix.Stat_t
		if err != nil || !entry.Type().IsRegular() || unix.Lstat(path, &st) != nil || st.Nlink > 1 {
			return nil
		}
		s.remove(path, st.Blocks*512, mayWait)
		if freedBytes += min(st.Blocks*512, freeStepBytes); freedBytes < freeStepBytes {
			return nil
		} else if freedBytes = 0; !mayWait() {
			return fs.SkipAll
		}
		s.restAfterFreeing()
		return nil
	})
}

func (s *Scheduler) remove(path string, bytes int64, mayWait func() bool) {
	if bytes <= freeStepBytes {
		_ = os.Remove(path)
	} else if file, err := os.OpenFile(path, os.O_WRONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0); err == nil {
		defer file.Close()
		var st unix.Stat_t
		if os.Remove(path) == nil && unix.Fstat(int(file.Fd()), &st) == nil && st.Nlink == 0 {
			s.shrink(file, mayWait)
		}
	}
}

func (t *trash) heldBytes() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.bytes
}

// isOnlyOpener reports whether nobody else has the file open or mapped, as the kernel then grants a lease.
func isOnlyOpener(file *os.File) bool {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return err == nil
}
