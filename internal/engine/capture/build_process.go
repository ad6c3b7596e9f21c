package capture

import (
	"fmt"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/stub"
)

const (
	threadFlags = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_SIGHAND | unix.CLONE_THREAD | unix.CLONE_SYSVSEM

	setGSBase        = 0x1001 // ARCH_SET_GS
	setFSBase        = 0x1002 // ARCH_SET_FS
	maxArgumentBytes = 2 << 20
	pollEntryBytes   = 8
)

// addProcess adds all that follows the memory: descriptors, settings and threads.
func (b *program) addProcess(p *process) {
	t := &b.Table
	b.pathsOpen.await(t)
	b.latePaths = append(b.latePaths, p.Dir)
	dir := b.open(p.Dir, unix.O_PATH|unix.O_DIRECTORY)
	t.Call(unix.SYS_FCHDIR, dir).Note("enter " + p.Dir)
	t.Call(unix.SYS_CLOSE, dir)
	score := t.Call(unix.SYS_OPEN, "/proc/self/oom_score_adj", unix.O_WRONLY).Allow()
	t.Call(unix.SYS_WRITE, score, p.OOMScoreAdj, len(p.OOMScoreAdj)).Allow() // it may only be raised
	t.Call(unix.SYS_CLOSE, score).Allow()
	// Growing the descriptor table stalls a process that has threads, so this comes first.
	b.latePaths = append(b.latePaths, b.addCalls(b.descriptors.Process(p.PID))...)
	b.furnished.countDown(t)

	t.Call(unix.SYS_UMASK, p.Umask)
	for _, a := range p.Actions {
		t.Call(unix.SYS_RT_SIGACTION, a.Signal, t.Words(a.Handler, a.Flags, a.Restorer, a.Mask), 0, 8)
	}
	for command := 1; command < askRegistrations; command <<= 1 {
		if p.Membarrier&command != 0 {
			t.Call(unix.SYS_MEMBARRIER, command).Note("register for memory barriers")
		}
	}
	if p.THPDisabled != 0 {
		t.Call(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1, p.THPDisabled&^1)
	}
	if p.Subreaper {
		t.Call(unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, 1)
	}

	starts := make([]stub.Label, len(p.Threads))
	for i := 1; i < len(p.Threads); i++ {
		starts[i] = b.startThread(p.Threads[i].TID)
	}
	settled := newLatch(t, len(p.Threads))
	for i, th := range p.Threads {
		if i > 0 {
			t.Mark(starts[i])
		}
		b.addThread(p, th)
		settled.countDown(t)
		if i == 0 {
			settled.await(t)
			b.finishProcess(p)
		}
		b.addResume(p, th)
	}
}

// addResume adds a thread's wait and its last steps. Those that touch the program's
// memory come here, where the working set has arrived, and not before it.
func (b *program) addResume(p *process, th *thread) {
	t := &b.Table
	t.OnError(b.exit) // the report socket is closed
	b.gates[p.PID].await(t)
	if th.TID == p.PID {
		b.startTimers(p)
		if word := b.tree.Descriptors.LastGoCollections[p.PID]; word != 0 { // so that the usher does not wait for it
			t.Call(unix.SYS_MADVISE, word&^(pageBytes-1), pageBytes, unix.MADV_POPULATE_READ).Allow()
		}
		// Reading /proc/self/cmdline or environ does not wait for the pager.
		if start, end := p.Landmarks[landmarkArguments]&^(pageBytes-1), p.Landmarks[landmarkEnvironmentEnd]; start < end {
			t.Call(unix.SYS_MADVISE, start, min(end-start, maxArgumentBytes), unix.MADV_POPULATE_READ).Allow()
		}
	}
	if th.Rseq[0] != 0 {
		t.Call(unix.SYS_RSEQ, th.Rseq[0], th.Rseq[1], 0, th.Rseq[2])
	}
	if th.DeathSignal != 0 {
		t.Call(unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, th.DeathSignal)
	}
	regs := th.registers()
	// A signal that came during a fault on the instruction of its call would not end that call.
	for _, word := range append(lockWords(&regs), regs.Rip-syscallBytes, timeoutOf(regs).address) {
		if page := word &^ (pageBytes - 1); page != 0 && isTenantRange(page, page+pageBytes) {
			t.Call(unix.SYS_MADVISE, page, pageBytes, unix.MADV_POPULATE_READ).Allow()
		}
	}
	// The usher interrupts a poll, and the kernel spins on a missing page while a stop is pending.
	if start, end := regs.Rdi&^(pageBytes-1), regs.Rdi+uint64(uint32(regs.Rsi))*pollEntryBytes; regs.Orig_rax == unix.SYS_POLL && start < end {
		t.Call(unix.SYS_MADVISE, start, end-start, unix.MADV_POPULATE_READ).Allow()
	}
	loaded := t.NewLabel()
	t.Sigreturn(signalFrame(t, th, b.workspaceAt, loaded))
	t.Mark(loaded)
	t.Add(stub.Ref(b.parked[p.PID]), -1)
	park := t.Here() // until the usher comes
	t.Call(unix.SYS_PAUSE).Allow()
	t.Jump(park)
}

// addThread adds a thread's own settings. All its signals are still blocked.
func (b *program) addThread(p *process, th *thread) {
	t := &b.Table
	t.SetCapabilities(0)
	regs := th.registers()
	t.Call(unix.SYS_ARCH_PRCTL, setFSBase, regs.Fs_base)
	if regs.Gs_base != 0 {
		t.Call(unix.SYS_ARCH_PRCTL, setGSBase, regs.Gs_base)
	}
	t.Call(unix.SYS_PRCTL, unix.PR_SET_NAME, th.Name)
	t.Call(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, th.SlackNs)
	t.Call(unix.SYS_SET_TID_ADDRESS, th.ClearTID)
	if th.RobustList[0] != 0 {
		t.Call(unix.SYS_SET_ROBUST_LIST, th.RobustList[0], th.RobustList[1])
	}
	if th.Personality != 0 {
		t.Call(unix.SYS_PERSONALITY, th.Personality)
	}
	// This node may run its parts at a lower priority, or on other CPUs, than the last did.
	if th.Policy != unix.SCHED_NORMAL {
		t.Call(unix.SYS_SCHED_SETSCHEDULER, 0, th.Policy, t.Words(0)).Allow(unix.EPERM)
	}
	if th.Nice != 0 {
		t.Call(unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, 0, th.Nice).Allow(unix.EACCES)
	}
	if th.Affinity != nil {
		t.Call(unix.SYS_SCHED_SETAFFINITY, 0, len(th.Affinity), th.Affinity).Allow(unix.EINVAL)
	}
	for _, info := range th.Pending {
		t.Call(unix.SYS_RT_TGSIGQUEUEINFO, p.PID, th.TID, signalOf(info), info).Note("queue a signal")
	}
}

// finishProcess adds what the leader does once all threads exist and have no capabilities.
func (b *program) finishProcess(p *process) {
	t := &b.Table
	b.createTimers(p)
	for _, info := range p.Pending {
		t.Call(unix.SYS_RT_SIGQUEUEINFO, p.PID, signalOf(info), info).Note("queue a signal")
	}
	for resource, limit := range p.Limits {
		most := b.hardLimits[resource]
		t.Call(unix.SYS_SETRLIMIT, resource, t.Words(min(limit[0], most), min(limit[1], most)))
	}
	if !p.Dumpable {
		t.Call(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)
	}
	// The program's own children need no copy of the workspace.
	const tagEnd = pager.TagAddress + pageBytes
	t.Call(unix.SYS_MADVISE, tagEnd, engineEnd-tagEnd, unix.MADV_DONTFORK).Allow(unix.ENOMEM)
	b.ready.countDown(t)
	t.Call(unix.SYS_CLOSE, b.reportFD)
}

// createTimers gives each POSIX timer its id. The kernel counts ids up, so the
// gaps are filled with timers that are deleted at once.
func (b *program) createTimers(p *process) {
	t := &b.Table
	const eventBytes = 64
	event := func(words ...any) stub.Ref {
		ref := t.Words(words...)
		t.Space(eventBytes - 8*len(words))
		return ref
	}
	next := 0
	for _, timer := range p.Timers {
		id := t.Space(8)
		if gap := timer.ID - next; gap > 0 {
			filler, left := t.Words(next-1), t.Words(gap)
			again, done := t.Here(), t.NewLabel()
			t.Call(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, event(0, notifyNone<<32), id)
			t.Call(unix.SYS_TIMER_DELETE, t.Add(filler, 1))
			t.Add(left, -1)
			t.JumpIf(0, done)
			t.Jump(again)
			t.Mark(done)
		}
		what := fmt.Sprint("make timer ", timer.ID)
		t.Call(unix.SYS_TIMER_CREATE, timer.Clock, event(timer.Value, timer.Signal|timer.Notify<<32, timer.Thread), id).Note(what)
		t.Call(unix.SYS_TIMER_GETOVERRUN, timer.ID).Note(what)
		next = timer.ID + 1
	}
}
