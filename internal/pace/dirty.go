package pace

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// pieceBytes is what one turn writes back. Each run of pages in it counts for runBytes more.
	pieceBytes, runBytes = 512 << 10, 16 << 10
	// longestBlindWait bounds a wait that its caller cannot cancel, as behind a read that hangs.
	longestBlindWait = 2 * time.Second
)

// Dirty is what has been written to a file through the page cache, and has yet to reach the disk.
// A sync would queue all of that at once, ahead of every fault and commit. This hands it over in turns.
type Dirty struct {
	scheduler *Scheduler
	class     Class
	file      *os.File

	mu    sync.Mutex // guards the two below
	runs  []run
	bytes int

	writing sync.Mutex // held through a write-back, and guards failure
	// failure sticks: the kernel reports a failed write only once, so the next sync would succeed.
	failure error
}

type run struct{ start, end int64 }

// Dirty follows a file's writes. Without a Scheduler, its Sync is the file's.
func (s *Scheduler) Dirty(class Class, file *os.File) *Dirty {
	return &Dirty{scheduler: s, class: class, file: file}
}

// SyncNew makes a file durable that was just written, as background work.
func (s *Scheduler) SyncNew(file *os.File) error {
	d := s.Dirty(Background, file)
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && info.Size() > requestOverheadBytes && !isClean(file) {
		d.Add(0, int(info.Size()))
	}
	return d.Sync()
}

// isClean reports false if the kernel cannot tell.
func isClean(file *os.File) bool {
	var pages unix.Cachestat_t
	return unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0) == nil && pages.Dirty == 0
}

// Add notes a write.
func (d *Dirty) Add(offset int64, bytes int) {
	if d.scheduler == nil || bytes == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.runs, d.bytes = append(d.runs, run{offset, offset + int64(bytes)}), d.bytes+bytes
}

// KeepUp starts to write what is dirty once that is much, after waiting for what it started last. A failure shows in Sync.
func (d *Dirty) KeepUp() {
	runs := d.take(4 * pieceBytes)
	if len(runs) == 0 {
		return
	}
	d.writing.Lock()
	go func() {
		defer d.writing.Unlock()
		d.writeBack(runs)
	}()
}

// Sync makes the file durable.
func (d *Dirty) Sync() error {
	d.writing.Lock()
	defer d.writing.Unlock()
	d.writeBack(d.take(requestOverheadBytes)) // less than that is no bulk
	d.take(0)
	if d.failure != nil {
		return d.failure
	}
	return d.file.Sync()
}

// take returns nothing unless so much is dirty.
func (d *Dirty) take(leastBytes int) (runs []run) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.bytes >= leastBytes {
		runs, d.runs, d.bytes = d.runs, nil, 0
	}
	return runs
}

// writeBack needs d.writing.
func (d *Dirty) writeBack(runs []run) {
	for _, p := range piecesOf(runs) {
		if d.failure != nil {
			return
		}
		done := d.scheduler.turnOrGo(d.class, p.bytes)
		err := writeRange(d.file, p.run)
		if done(); err != nil && !errors.Is(err, errors.ErrUnsupported) {
			d.failure = &os.PathError{Op: "write back", Path: d.file.Name(), Err: err}
		}
		_ = d.scheduler.Wrote(context.Background(), p.bytes)
	}
}

// piece is a stretch of a file in which about so many bytes are dirty.
type piece struct {
	run
	bytes int
}

func piecesOf(runs []run) (pieces []piece) {
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.start, b.start) })
	var covered int64
	room := 0 // in the last piece
	for _, r := range runs {
		for start := max(r.start, covered); start < r.end; start = covered {
			if start > covered {
				room -= runBytes
			}
			if room <= 0 {
				pieces, room = append(pieces, piece{run: run{start: start}}), pieceBytes
			}
			covered = min(r.end, start+int64(room))
			room -= int(covered - start)
			last := &pieces[len(pieces)-1]
			last.end, last.bytes = covered, pieceBytes-room
		}
	}
	return pieces
}

func writeRange(file *os.File, r run) error {
	conn, err := file.SyscallConn()
	if err != nil {
		return err
	}
	closed := conn.Control(func(fd uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = unix.SyncFileRange(int(fd), r.start, r.end-r.start, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		}
	})
	return cmp.Or(closed, err)
}

// turnOrGo waits for a turn of work that is no stack's, and goes without one if that takes too long.
func (s *Scheduler) turnOrGo(class Class, bytes int) (done func()) {
	ctx, cancel := context.WithTimeout(context.Background(), longestBlindWait)
	defer cancel()
	if done, err := s.turn(ctx, class, "", bytes); err == nil {
		return done
	}
	return nothing
}
