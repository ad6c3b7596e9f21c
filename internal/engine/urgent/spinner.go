package urgent

import (
	"context"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A virtual processor that has gone idle takes as long to wake as a read takes, and far longer on a busy host. So a
// thread that serves a chain of faults keeps its own awake. See journal/design/chains-without-sleeping.md.
const (
	// longestRead is how long a read is waited for without sleeping. A slower one gains little.
	longestRead = 300 * time.Microsecond
	// Once slow reads lead by slowDisk, none is waited for so. A busy host delays a few reads by much, and a slow disk all.
	slowDisk = 16
	// briefRead is how long a brief Spinner waits. Sleeping and waking would take about as much of the processor.
	briefRead = 60 * time.Microsecond
	// Once such waits have been in vain as often as slowDisk says, only one read in retryEvery has one.
	retryEvery = 8
)

// Spinner is one urgent thread's leave to wait without sleeping. A nil one never does.
type Spinner struct {
	queue    queue
	reading  atomic.Bool
	slowLead int // of its last reads; at most twice slowDisk
	brief    bool
	vainLead int // like slowLead, of its brief waits
	reads    uint
	cores    *unix.CPUSet // the thread's own, while it is seated
}

// spinners are never freed, since freeing a ring takes the kernel tens of milliseconds.
var spinners = sync.OnceValue(func() chan *Spinner {
	free := make(chan *Spinner, min(runtime.NumCPU(), 16))
	for range cap(free) {
		free <- new(Spinner)
	}
	return free
})

var (
	patient atomic.Int32 // the Spinners that are not brief; they leave most cores to others
	seated  atomic.Bool  // a Spinner has the disk's core
)

// Spin returns nil if enough threads spin, or t is nil. End it on the same thread.
func (t *Thread) Spin() (s *Spinner) {
	if int(patient.Add(1)) <= min((runtime.NumCPU()-1)/2, 8) {
		s = t.SpinBriefly()
	}
	if s == nil {
		patient.Add(-1)
	} else {
		s.brief = false
	}
	return s
}

// SpinBriefly is Spin for a thread that can spare no core. It waits only for the reads that a disk serves at once.
func (t *Thread) SpinBriefly() (s *Spinner) {
	if t == nil {
		return nil
	}
	select {
	case s = <-spinners():
		s.brief = true
	default:
	}
	return s
}

// Sit moves the thread to a core until End, unless it may not use that, or another Spinner sits. -1 is none.
func (s *Spinner) Sit(core int) {
	if s == nil || s.cores != nil || core < 0 || !seated.CompareAndSwap(false, true) {
		return
	}
	var all, one unix.CPUSet
	if one.Set(core); unix.SchedGetaffinity(0, &all) == nil && all.IsSet(core) && unix.SchedSetaffinity(0, &one) == nil {
		s.cores = &all
	} else {
		seated.Store(false)
	}
}

// End does nothing for nil.
func (s *Spinner) End() {
	if s != nil {
		if s.standUp(); !s.brief {
			patient.Add(-1)
		}
		spinners() <- s
	}
}

func (s *Spinner) standUp() {
	if s.cores != nil {
		_ = unix.SchedSetaffinity(0, s.cores) // it fails only if the thread's cgroup has lost them all
		s.cores = nil
		seated.Store(false)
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
	began, q, patience := time.Now(), &s.queue, s.nextPatience()
	if patience == 0 && s.brief || !q.open() {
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
	for asks := watched != nil; !q.hasEnded() && time.Since(began) < patience; {
		if asks && watched.copyIfFull(into) {
			if took := time.Since(began); isSound() {
				s.noteRead(took)
				return true
			}
			asks = false
		}
	}
	read := q.awaitLast()
	s.noteRead(time.Since(began))
	copy(into, watched)
	return read == len(into)
}

// nextPatience returns how long to wait for the next read without sleeping.
func (s *Spinner) nextPatience() time.Duration {
	switch s.reads++; {
	case s.brief && (s.vainLead < slowDisk || s.reads%retryEvery == 0):
		return briefRead
	case !s.brief && s.slowLead < slowDisk:
		return longestRead
	}
	return 0
}

func (s *Spinner) noteRead(took time.Duration) {
	lead, limit := &s.slowLead, longestRead
	if s.brief {
		lead, limit = &s.vainLead, briefRead
	}
	if took > limit {
		*lead = min(*lead+1, 2*slowDisk)
	} else {
		*lead = max(*lead-2, 0)
	}
}
