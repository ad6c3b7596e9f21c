package pager

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/urgent"
	"tidewell/internal/wait"
)

const (
	// mendAfter a slip, a clone that was under way has ended.
	mendAfter = 20 * time.Millisecond
	// answerWithin is longer than a copy and an escort take.
	answerWithin = 100 * time.Microsecond
)

// escorts wake a faulting thread on its worker's core; see urgent.Thread.Escort.
type escorts struct {
	underWay sync.RWMutex // read-locked for each, until its slip is mended
	pauses   atomic.Int32
	made     atomic.Int64

	open sync.Once
	pids int // the tree's pid namespace; 0 until it is open
}

// answering counts, by page, the faults that are between their copy and their escort.
type answering [64]atomic.Int32

func (a *answering) of(page uint64) *atomic.Int32 { return &a[page%uint64(len(a))] }

// await comes before any other wake-up at that page, which would set the thread running as it is confined.
func (a *answering) await(page uint64) {
	for began := time.Now(); a.of(page).Load() > 0 && time.Since(began) < answerWithin; {
	}
}

// PauseEscorts leaves the affinities of the tree's threads alone until resume. It does nothing for nil.
func (p *Pager) PauseEscorts() (resume func()) {
	if p == nil {
		return func() {}
	}
	p.escorts.pauses.Add(1)
	p.escorts.underWay.Lock()
	p.escorts.underWay.Unlock() //nolint:staticcheck // waits for those under way
	return func() { p.escorts.pauses.Add(-1) }
}

// outerTID returns the node's number for a thread of the tree, or 0. Before Linux 6.11 that is always 0.
func (p *Pager) outerTID(tid int) int {
	e := &p.escorts
	e.open.Do(func() {
		e.pids, _ = unix.Open(proc.Path(p.opts.Keeper.PID(), "ns/pid"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	})
	if outer, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(e.pids), unix.NS_GET_PID_FROM_PIDNS, uintptr(tid)); errno == 0 {
		return int(outer)
	}
	return 0
}

func (e *escorts) close() {
	if e.pids > 0 {
		unix.Close(e.pids)
	}
}

// escort wakes the thread of the worker's fault, or reports false.
func (s *space) escort(wk *worker, page uint64) bool {
	p, e := s.pager, &s.pager.escorts
	if wk.thread == nil || !e.underWay.TryRLock() {
		return false
	}
	done, slip, began := false, (*urgent.Slip)(nil), time.Now()
	if tid := p.outerTID(wk.faulter); tid > 0 && e.pauses.Load() == 0 {
		s.fdOpen.RLock()
		if s.fd >= 0 {
			done, slip = s.fd.escort(wk.thread, tid, page)
		}
		s.fdOpen.RUnlock()
	}
	if done {
		e.made.Add(1)
	}
	if slip == nil {
		e.underWay.RUnlock()
		return done
	}
	p.tasks.Go(func() {
		defer e.underWay.RUnlock()
		if wait.For(p.ctx, mendAfter) {
			p.mend(slip, began)
		}
	})
	return done
}

// mend gives the tasks that were made in a slip their maker's own cores.
func (p *Pager) mend(slip *urgent.Slip, began time.Time) {
	root, sinceTicks := p.opts.Keeper.PID(), ticksAt(began)
	pids, _ := proc.List(root, "root/proc") // none if the tree is dead
	for _, pid := range pids {
		tids, _ := proc.List(root, fmt.Sprint("root/proc/", pid, "/task"))
		for _, tid := range tids {
			var has unix.CPUSet
			if tid = p.outerTID(tid); tid == 0 || unix.SchedGetaffinity(tid, &has) != nil || has != slip.Held {
				continue
			}
			if _, stat, err := proc.ThreadStat(tid); err == nil && stat[proc.StatStartTicks] >= sinceTicks {
				urgent.Release(tid, &slip.Held, &slip.Own)
			}
		}
	}
}

// ticksAt returns a time as /proc gives a task's start.
func ticksAt(at time.Time) uint64 {
	const tick = 10 * time.Millisecond
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // that clock exists
	return uint64(max(time.Duration(now.Nano())-time.Since(at), 0) / tick)
}
