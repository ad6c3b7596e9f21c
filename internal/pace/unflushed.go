package pace

import (
	"context"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/wait"
)

// flushAfterBytes of bulk writes start a flush of the disk's cache, and as many again wait for its end.
const flushAfterBytes = 8 << 20

// unflushed keeps bulk writes from running ahead of what the disk sustains. Its cache, or a virtual machine's host,
// takes them far faster than it stores them, and every sync of a log then waits for all that it holds.
type unflushed struct {
	flush func() // may be nil

	mu      sync.Mutex // guards the fields below
	bytes   int        // since the latest flush began
	flushed chan struct{}
}

// Wrote follows each bulk write, and waits while the disk has too many of them in its cache.
func (s *Scheduler) Wrote(ctx context.Context, bytes int) error {
	if s == nil || s.unflushed.flush == nil {
		return nil
	}
	for pending := s.addUnflushed(bytes); pending != nil; pending = s.addUnflushed(0) {
		if err := wait.On(ctx, pending); err != nil {
			return err
		}
	}
	return nil
}

// addUnflushed returns the end of a flush, if the writer must wait for that.
func (s *Scheduler) addUnflushed(bytes int) <-chan struct{} {
	u := &s.unflushed
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bytes += bytes; u.bytes < flushAfterBytes {
		return nil
	} else if u.flushed != nil && !wait.Closed(u.flushed) {
		return u.flushed
	}
	flushed := make(chan struct{})
	u.bytes, u.flushed = 0, flushed
	go func() {
		defer close(flushed)
		began := time.Now()
		u.flush()
		pressure := s.disk.processors.pressure()
		s.disk.flushed(ownTime(time.Since(began), pressure), s.syncs.areLate(pressure))
	}()
	return nil
}

// cacheFlusher syncs one block of a nameless file in dir. That empties the disk's cache, and after the first time changes no
// metadata. If it fails, the writers' own syncs still make them durable. Calls must not overlap.
func cacheFlusher(dir string) func() {
	var file *os.File
	return func() {
		if file == nil {
			file, _ = os.OpenFile(dir, os.O_WRONLY|unix.O_TMPFILE|unix.O_DSYNC, 0o600)
		}
		_, _ = file.WriteAt(make([]byte, 4096), 0) // nil is an error too
	}
}
