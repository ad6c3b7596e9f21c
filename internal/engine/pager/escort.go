package pager

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/urgent"
	"tidewell/internal/wait"
)

const (
	// mendAfter a slip, a clone that was under way has mostly ended. A freeze waits for up to mostMends of those.
	mendAfter, mostMends = 20 * time.Millisecond, 50
	// answerWithin is longer than a copy and an escort take.
	answerWithin = 100 * time.Microsecond
)

// escorts wake a faulting thread on its worker's core; see urgent.Thread.Escort.
type escorts struct {
	underWay sync.RWMutex // read-locked for each, until its slip is mended
	pauses   atomic.Int32
	made     atomic.Int64
	rebuilt  atomic.Pointer[[]int] // see NoteRebuilt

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

// NoteRebuilt names the threads that the wake makes, as the tree numbers them. They may be as young as a slip, but have chosen their cores.
func (p *Pager) NoteRebuilt(tids []int) { p.escorts.rebuilt.Store(&tids) }

func (e *escorts) isRebuilt(tid int) bool {
	tids := e.rebuilt.Load()
	return tids != nil && slices.Contains(*tids, tid)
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
	tid := p.outerTID(wk.faulter)
	if tid > 0 && e.pauses.Load() == 0 {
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
		p.mend(slip, tid, began)
	})
	return done
}

// mend gives the tasks that were made in a thread's slip that one's own cores. It goes on for as long as one that was confined may have made more.
func (p *Pager) mend(slip *urgent.Slip, tid int, began time.Time) {
	makers := []int{tid}
	for round := 0; len(makers) > 0 && round < mostMends && wait.For(p.ctx, mendAfter); round++ {
		makers = slices.DeleteFunc(makers, func(tid int) bool { return !isMakingTask(tid) })
		makers = append(makers, p.releaseYoung(slip, began)...)
	}
}

// isMakingTask reports whether a thread waits, as for a core, in a clone whose task is not listed yet.
func isMakingTask(tid int) bool {
	stack, _ := proc.Read(tid, "stack") // none if it is gone
	return strings.Contains(stack, "copy_process")
}

// releaseYoung frees the confined tasks that are no older than the slip.
func (p *Pager) releaseYoung(slip *urgent.Slip, began time.Time) (released []int) {
	root, sinceTicks := p.opts.Keeper.PID(), ticksAt(began)
	pids, _ := proc.List(root, "root/proc") // none if the tree is dead
	for _, pid := range pids {
		tids, _ := proc.List(root, fmt.Sprint("root/proc/", pid, "/task"))
		for _, tid := range slices.DeleteFunc(tids, p.escorts.isRebuilt) {
			var has unix.CPUSet
			if tid = p.outerTID(tid); tid == 0 || unix.SchedGetaffinity(tid, &has) != nil || has != slip.Held {
				continue
			}
			if _, stat, err := proc.ThreadStat(tid); err == nil && stat[proc.StatStartTicks] >= sinceTicks {
				urgent.Release(tid, &slip.Held, &slip.Own)
				released = append(released, tid)
			}
		}
	}
	return released
}

// ticksAt returns a time as /proc gives a task's start.
func ticksAt(at time.Time) uint64 {
	const tick = 10 * time.Millisecond
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // that clock exists
	return uint64(max(time.Duration(now.Nano())-time.Since(at), 0) / tick)
}
