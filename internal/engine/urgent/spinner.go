package urgent

import (
	"context"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A virtual processor that has gone idle takes as long to wake as a read takes, and far longer on a busy host. So a
// thread that serves a chain of faults keeps its own awake. See journal/design/chains-without-sleeping.md.
const (
	// longestRead is how long a read is waited for without sleeping. A slower one gains little.
	longestRead = 300 * time.Microsecond
	// longestWatch is that for one that may end early. Behind large reads, its interrupt may wait for the later ones too.
	longestWatch = 1200 * time.Microsecond
	// Once slow reads lead by slowDisk, none is waited for so. A busy host delays a few reads by much, and a slow disk all.
	slowDisk = 16
)

// Spinner is one urgent thread's leave to wait without sleeping. A nil one never does.
type Spinner struct {
	queue    queue
	reading  atomic.Bool
	slowLead int // of its last reads; at most twice slowDisk
}

// spinners leave most cores to others. Their rings are never freed, since that takes the kernel tens of milliseconds.
var spinners = sync.OnceValue(func() chan *Spinner {
	free := make(chan *Spinner, min((runtime.NumCPU()-1)/2, 8))
	for range cap(free) {
		free <- new(Spinner)
	}
	return free
})

// Spin returns nil if enough threads spin, or t is nil. End it on the same thread.
func (t *Thread) Spin() (s *Spinner) {
	if t == nil {
		return nil
	}
	select {
	case s = <-spinners():
	default:
	}
	return s
}

// End does nothing for nil.
func (s *Spinner) End() {
	if s != nil {
		spinners() <- s
	}
}

type spinnerKey struct{}

// In returns a context in which ReadAt spins. It must not be used after End.
func (s *Spinner) In(ctx context.Context) context.Context {
	if s == nil {
		return ctx
	}
	return context.WithValue(ctx, spinnerKey{}, s)
}

// ReadAt fills into from a file that is open for direct I/O, without sleeping. If it reports
// false, as it does without a Spinner in ctx and for any failure, the caller reads the usual way.
//
// A disk has written the bytes well before its interrupt says so, and the core that takes that may be halted or stolen.
// So isSound, unless it is nil, may be asked once about what into holds by then, which may be incomplete.
// If it vouches for that, as by checksums, the read is over. See journal/design/bytes-before-the-interrupt.md.
func ReadAt(ctx context.Context, file *os.File, into []byte, offset int, isSound func() bool) bool {
	s, _ := ctx.Value(spinnerKey{}).(*Spinner)
	if s == nil || len(into) == 0 || !s.reading.CompareAndSwap(false, true) {
		return false
	}
	defer s.reading.Store(false)
	began, q := time.Now(), &s.queue
	if !q.open() {
		return false
	}
	var watched landing
	if isSound != nil {
		watched = q.prepareLanding(len(into))
	}
	target := []byte(watched)
	if watched == nil {
		var pinner runtime.Pinner // the kernel has the buffer until the event has come
		pinner.Pin(&into[0])
		defer pinner.Unpin()
		target = into
	}
	if !q.submit(file, target, offset) {
		return false
	}
	if s.endsEarly(began, watched, into, isSound) {
		return true
	}
	read := q.awaitLast()
	s.noteRead(time.Since(began))
	copy(into, watched)
	return read == len(into)
}

// endsEarly spins for the last read, and reports whether into has its bytes before the disk has said so. watched may be nil.
func (s *Spinner) endsEarly(began time.Time, watched landing, into []byte, isSound func() bool) bool {
	patience := longestRead
	if watched != nil {
		patience = longestWatch
	}
	for asks := watched != nil; s.slowLead < slowDisk && !s.queue.hasEnded() && time.Since(began) < patience; {
		if asks && watched.copyIfFull(into) {
			if took := time.Since(began); isSound() {
				s.noteRead(took)
				return true
			}
			asks = false
		}
	}
	return false
}

func (s *Spinner) noteRead(took time.Duration) {
	if took > longestRead {
		s.slowLead = min(s.slowLead+1, 2*slowDisk)
	} else {
		s.slowLead = max(s.slowLead-2, 0)
	}
}
