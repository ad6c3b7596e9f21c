package urgent

import (
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// lendLimit bounds each wait, and so how long a thread can spin in Go's runtime on a priority that it was lent.
const lendLimit = 2 * time.Millisecond

// briefTurn is longer than most turns, and shorter than sleeping through one. A caller spins through up to spunTurns of others.
const briefTurn, spunTurns = 30 * time.Microsecond, 4

// clearsSoon waits for that long, without sleeping, until the word is 0.
func clearsSoon(word *atomic.Uint32) bool {
	for began := time.Now(); word.Load() != 0; {
		if time.Since(began) > briefTurn {
			return false
		}
	}
	return true
}

// Sections goes around a sync.RWMutex whose readers are short, and may be ordinary threads that have lost their
// processor. Its writer waits for them in the kernel, which lends them its priority meanwhile. And nobody
// parks in Go's runtime, from where a locked thread comes back only by way of an ordinary one.
//
// It only orders the callers, and gives up on a long wait. What keeps them apart is the RWMutex. The zero value is ready.
type Sections struct {
	inside   [16]reader
	writer   lender
	barred   atomic.Uint32
	sleepers atomic.Int32
}

type reader struct {
	lender
	entered atomic.Int64 // in nanoseconds since epoch
}

// Section is a turn, during which the goroutine keeps its thread.
type Section struct {
	sections *Sections // if it is the writer's
	held     *lender   // nil if it goes without
}

// Enter comes before RLock.
func (s *Sections) Enter() Section {
	runtime.LockOSThread()
	for tid := uint32(unix.Gettid()); ; {
		var held *lender
		for i := 0; i < len(s.inside) && held == nil; i++ {
			if s.inside[i].tryLock(tid) {
				s.inside[i].entered.Store(int64(time.Since(epoch)))
				held = &s.inside[i].lender
			}
		}
		if s.barred.Load() == 0 {
			return Section{held: held}
		}
		held.unlock()
		if !s.awaitWriter() {
			return Section{}
		}
	}
}

func (s *Sections) awaitWriter() (inTime bool) {
	if clearsSoon(&s.barred) {
		return true
	}
	s.sleepers.Add(1)
	defer s.sleepers.Add(-1)
	limit := unix.NsecToTimespec(lendLimit.Nanoseconds())
	return futex(&s.barred, futexWait, 1, &limit) != unix.ETIMEDOUT
}

// AreBusy reports whether anyone is inside.
func (s *Sections) AreBusy() bool {
	for i := range s.inside {
		if s.inside[i].owner.Load() != 0 {
			return true
		}
	}
	return false
}

// Clear comes before Lock. It returns once those inside have left, and keeps others out until Leave.
func (s *Sections) Clear() Section {
	turn, tid := s.bar()
	for i := 0; i < len(s.inside) && turn.held != nil; i++ {
		s.inside[i].await(tid, lendLimit)
	}
	return turn
}

// ClearWithin is Clear, but gives up once anyone has been inside for that long. There is then no turn to leave.
func (s *Sections) ClearWithin(patience time.Duration) (_ Section, cleared bool) {
	turn, tid := s.bar()
	for i := 0; i < len(s.inside) && turn.held != nil; i++ {
		if r := &s.inside[i]; r.owner.Load() != 0 && !r.await(tid, patience-(time.Since(epoch)-time.Duration(r.entered.Load()))) {
			turn.Leave()
			return Section{}, false
		}
	}
	return turn, true
}

func (s *Sections) bar() (_ Section, tid uint32) {
	runtime.LockOSThread()
	if tid = uint32(unix.Gettid()); !s.writer.lock(tid, lendLimit) {
		return Section{}, tid
	}
	s.barred.Store(1)
	return Section{sections: s, held: &s.writer}, tid
}

// Leave comes after RUnlock or Unlock.
func (t Section) Leave() {
	if s := t.sections; s != nil {
		if s.barred.Store(0); s.sleepers.Load() > 0 {
			_ = futex(&s.barred, futexWake, math.MaxInt32, nil)
		}
	}
	t.held.unlock()
	runtime.UnlockOSThread()
}

// lender is a lock whose owner runs with the priority of whoever waits for it.
type lender struct{ owner atomic.Uint32 }

func (l *lender) tryLock(tid uint32) bool {
	return l.owner.Load() == 0 && l.owner.CompareAndSwap(0, tid)
}

// await returns once the owner, if there is one, has let go.
func (l *lender) await(tid uint32, within time.Duration) (inTime bool) {
	if l.owner.Load() == 0 {
		return true
	} else if within <= 0 || !l.lock(tid, within) {
		return false
	}
	l.unlock()
	return true
}

func (l *lender) lock(tid uint32, within time.Duration) (inTime bool) {
	for range spunTurns {
		if l.tryLock(tid) {
			return true
		} else if !clearsSoon(&l.owner) {
			break
		}
	}
	limit := unix.NsecToTimespec(time.Now().Add(within).UnixNano())
	return futex(&l.owner, futexLockPI, 0, &limit) == 0
}

// unlock does nothing for nil.
func (l *lender) unlock() {
	if l != nil && !l.owner.CompareAndSwap(l.owner.Load()&futexOwner, 0) {
		_ = futex(&l.owner, futexUnlockPI, 0, nil)
	}
}
