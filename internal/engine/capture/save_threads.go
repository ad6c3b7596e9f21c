package capture

import (
	"bytes"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

const (
	nameBytes          = 16
	protectionKeyCount = 16
	askRegistrations   = 1 << 9 // MEMBARRIER_CMD_GET_REGISTRATIONS
	askPermittedXState = 0x1022 // ARCH_GET_XCOMP_PERM
	askPersonality     = 0xffffffff
	rseqSettingsBytes  = 24
)

func signalBit(signal unix.Signal) uint64 { return 1 << (signal - 1) }

// query is an injection that asks for what only a process itself can.
type query struct {
	injection
	readers []func() error // move the answers to where they belong
}

// into returns space for a call's output, which is copied to target afterwards.
func (q *query) into(target []byte) stub.Ref {
	ref := q.table.Space(len(target))
	q.then(func() { copy(target, q.table.Data(ref, len(target))) })
	return ref
}

func (q *query) then(read func()) {
	q.readers = append(q.readers, func() error { read(); return nil })
}

// queryThreads records all that needs ptrace. It runs on the tracing thread.
func (s *saver) queryThreads() error {
	began := time.Now()
	var queries []*query
	var injections []*injection
	var earlier [][][]byte
	for i, p := range s.live {
		if err := p.readPending(); err != nil {
			return err
		}
		earlier = append(earlier, p.saved.allPending())
		q := &query{injection: injection{process: p.tracedProcess, vdso: p.space.vdso}}
		for j, t := range p.threads {
			th := p.saved.Threads[j]
			if err := t.readRegisters(th); err != nil {
				return err
			}
			q.addThread(th.TID, func() {
				if j == 0 {
					q.askProcess(p.saved, p.statuses[0].Number("SigCgt", 16)|p.statuses[0].Number("SigIgn", 16))
				}
				if i == 0 && j == 0 {
					q.askClock(unix.CLOCK_MONOTONIC, &s.tree.MonotonicNs)
					q.askClock(unix.CLOCK_BOOTTIME, &s.tree.BoottimeNs)
					q.askClock(unix.CLOCK_REALTIME, &s.wallNs)
				}
				q.askThread(th)
			})
		}
		queries, injections = append(queries, q), append(injections, &q.injection)
	}
	if err := inject(s.init, injections, nil); err != nil {
		return err
	}
	for i, q := range queries {
		for _, read := range q.readers {
			if err := read(); err != nil {
				return err
			}
		}
		// After the timers, so that an expiry in between is not lost.
		if err := s.live[i].readPending(); err != nil {
			return err
		}
		s.live[i].saved.dropRepeatedSignals(earlier[i], time.Since(began))
	}
	return nil
}

// leaveRseq prepares the thread for an injection, and returns its rseq settings.
func (t *tracee) leaveRseq() (settings [3]uint64, err error) {
	var rseq [rseqSettingsBytes]byte
	if err := ptraceInto(unix.PTRACE_GET_RSEQ_CONFIGURATION, t.tid, rseqSettingsBytes, rseq[:]); err != nil {
		return settings, err
	}
	settings = [3]uint64{le.Uint64(rseq[:]), uint64(le.Uint32(rseq[8:])), uint64(le.Uint32(rseq[12:]))}
	return settings, t.leaveCriticalSection(settings[0])
}

func (t *tracee) readRegisters(th *thread) (err error) {
	if th.Rseq, err = t.leaveRseq(); err != nil {
		return err
	}
	th.Registers = bytes.Clone(bytesOf(&t.regs))
	state, err := readXState(t.tid)
	if err != nil {
		return err
	}
	th.XState = withoutTileData(state)
	return ptraceInto(unix.PTRACE_GETSIGMASK, t.tid, 8, bytesOf(&th.Blocked))
}

func (q *query) askClock(clock int, nanoseconds *int64) {
	now := &unix.Timespec{}
	q.table.Call(unix.SYS_CLOCK_GETTIME, clock, q.into(bytesOf(now)))
	q.then(func() { *nanoseconds = now.Nano() })
}

// askProcess asks for process-wide state. handled has the signals whose action is not the default.
func (q *query) askProcess(p *process, handled uint64) {
	t := &q.table
	// SIGCHLD's flags matter even with the default action.
	for signal := unix.Signal(1); signal <= signalCount; signal++ {
		if (handled|signalBit(unix.SIGCHLD))&signalBit(signal) != 0 {
			words := &[4]uint64{}
			t.Call(unix.SYS_RT_SIGACTION, signal, 0, q.into(bytesOf(words)), 8)
			q.then(func() {
				p.Actions = append(p.Actions, action{Signal: int(signal), Handler: words[0], Flags: words[1], Restorer: words[2], Mask: words[3]})
			})
		}
	}
	for which := range p.IntervalTimers {
		t.Call(unix.SYS_GETITIMER, which, q.into(bytesOf(&p.IntervalTimers[which])))
	}
	for i := range p.Timers {
		t.Call(unix.SYS_TIMER_GETTIME, p.Timers[i].ID, q.into(bytesOf(&p.Timers[i].Setting)))
	}
	for resource := range p.Limits {
		t.Call(unix.SYS_GETRLIMIT, resource, q.into(bytesOf(&p.Limits[resource])))
	}
	for key := 1; key < protectionKeyCount; key++ {
		// This is refused unless the process has allocated the key.
		probe := t.Call(unix.SYS_PKEY_MPROTECT, scratchStart, pageBytes, unix.PROT_READ|unix.PROT_EXEC, key).Allow()
		q.then(func() {
			if probe.Result() == 0 {
				p.ProtectionKeys |= 1 << key
			}
		})
	}
	var subreaper, permitted uint64
	t.Call(unix.SYS_PRCTL, unix.PR_GET_CHILD_SUBREAPER, q.into(bytesOf(&subreaper)))
	t.Call(unix.SYS_ARCH_PRCTL, askPermittedXState, q.into(bytesOf(&permitted))).Allow()
	programBreak := t.Call(unix.SYS_BRK)
	dumpable := t.Call(unix.SYS_PRCTL, unix.PR_GET_DUMPABLE)
	hugePages := t.Call(unix.SYS_PRCTL, unix.PR_GET_THP_DISABLE)
	barriers := t.Call(unix.SYS_MEMBARRIER, askRegistrations).Allow()
	q.readers = append(q.readers, func() error {
		p.Landmarks[landmarkBreak] = uint64(programBreak.Result())
		p.Dumpable, p.Subreaper = dumpable.Result() == 1, subreaper != 0
		p.THPDisabled, p.Membarrier = int(hugePages.Result()), int(max(barriers.Result(), 0))
		if permitted&tileDataFeature != 0 {
			return unsupported("AMX registers in process %d", p.PID)
		}
		return nil
	})
}

func (q *query) askThread(th *thread) {
	t := &q.table
	name := make([]byte, nameBytes)
	t.Call(unix.SYS_PRCTL, unix.PR_GET_NAME, q.into(name))
	t.Call(unix.SYS_SIGALTSTACK, 0, q.into(bytesOf(&th.AltStack)))
	t.Call(unix.SYS_PRCTL, unix.PR_GET_TID_ADDRESS, q.into(bytesOf(&th.ClearTID)))
	t.Call(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, q.into(bytesOf(&th.DeathSignal)))
	slack := t.Call(unix.SYS_PRCTL, unix.PR_GET_TIMERSLACK)
	personality := t.Call(unix.SYS_PERSONALITY, askPersonality).Allow() // a filter that denies this denies changes too
	q.then(func() {
		th.Name, th.SlackNs, th.Personality = unix.ByteSliceToString(name), slack.Result(), int(max(personality.Result(), 0))
	})
}

func (p *liveProcess) readPending() (err error) {
	if p.saved.Pending, err = p.pending(p.pid, true, p.statuses[0].Number("ShdPnd", 16)); err != nil {
		return err
	}
	for i, t := range p.threads {
		if p.saved.Threads[i].Pending, err = p.pending(t.tid, false, p.statuses[i].Number("SigPnd", 16)); err != nil {
			return err
		}
	}
	return nil
}

// pending returns one of a thread's two queues, whose signals were those in mask before the injection.
func (p *liveProcess) pending(tid int, shared bool, mask uint64) ([][]byte, error) {
	if mask&signalBit(unix.SIGCONT) != 0 { // the injection's SIGSTOP has discarded it
		if shared {
			_ = unix.Kill(p.pid, unix.SIGCONT) // peekSignals notices a death
		} else {
			_ = unix.Tgkill(p.pid, tid, unix.SIGCONT)
		}
	}
	queue, err := peekSignals(tid, shared)
	for _, info := range queue {
		mask &^= signalBit(signalOf(info))
	}
	// A signal sent while the queue was full has no siginfo.
	for signal := unix.Signal(1); signal <= signalCount; signal++ {
		if mask&signalBit(signal) != 0 {
			queue = append(queue, append([]byte{byte(signal)}, make([]byte, siginfoBytes-1)...))
		}
	}
	return queue, err
}

func signalOf(info []byte) unix.Signal { return unix.Signal(info[0]-1)%signalCount + 1 }
