package capture

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// poll and nanosleep cannot be repeated for their time left without a change to a register, which the program may count on.
// So they go on in restart_syscall, which has the deadline in the kernel. That call does not tell what it stands for, and no call how long it has waited.
// But the kernel ignores the upper half of a call's number, so a restartMark rides there, for the next freeze.

// restartMark has a call's place in markedCalls in its low bits, and above them how long it had waited when it was made again.
// That is in milliseconds up to mostMarkedMillis, and in seconds beyond.
type restartMark uint32

const (
	markCallBits     = 3
	mostMarkedMillis = 1<<(30-markCallBits) - 1
)

var markedCalls = [1 << markCallBits]uint64{
	notInSyscall, unix.SYS_POLL, unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP,
	unix.SYS_RT_SIGTIMEDWAIT, unix.SYS_SEMTIMEDOP, unix.SYS_IO_GETEVENTS, notInSyscall,
}

// startsOver reports whether a marked call has no restart_syscall.
func startsOver(call uint64) bool { return slices.Contains(repeatable, call) }

func (m restartMark) call() uint64 { return markedCalls[m&(1<<markCallBits-1)] }

func (m restartMark) waited() time.Duration {
	count := time.Duration(m >> markCallBits)
	return min(count, mostMarkedMillis)*time.Millisecond + max(count-mostMarkedMillis, 0)*time.Second
}

func (m restartMark) number() uint64 {
	if startsOver(m.call()) {
		return uint64(m)<<32 | m.call()
	}
	return uint64(m)<<32 | unix.SYS_RESTART_SYSCALL
}

// markIn returns the mark of a call's number, or 0.
func markIn(number uint64) restartMark {
	if m := restartMark(number >> 32); m.number() == number && m.call() != notInSyscall {
		return m
	}
	return 0
}

// newMark returns 0 for an interrupted call that needs none.
func newMark(r *unix.PtraceRegs, waited time.Duration) restartMark {
	call := r.Orig_rax
	place := slices.Index(markedCalls[:], call)
	isTimed := timeoutOfCall(call, *r).address != 0 || call == unix.SYS_POLL && int32(r.Rdx) > 0 ||
		call == unix.SYS_CLOCK_NANOSLEEP && r.R10 != 0 && r.Rsi&unix.TIMER_ABSTIME == 0
	if place <= 0 || !isTimed {
		return 0
	}
	millis := min(waited.Milliseconds(), mostMarkedMillis)
	seconds := min((waited.Milliseconds()-millis)/1000, mostMarkedMillis)
	return restartMark(millis+seconds)<<markCallBits | restartMark(place)
}

// mayBeMarked takes a call's number as /proc shows it.
func mayBeMarked(call int64) bool {
	return call == unix.SYS_RESTART_SYSCALL || call >= 0 && slices.Contains(markedCalls[:], uint64(call))
}

// takeMark sets the mark of a thread that has just stopped, and puts the original call back into its registers.
func (t *tracee) takeMark() {
	r := &t.regs
	// It was about to enter again. The old number is still there if it had not left the kernel yet.
	if (int64(r.Orig_rax) < 0 || r.Orig_rax == r.Rax) && markIn(r.Rax) != 0 && t.isAtSystemCall() {
		r.Orig_rax, r.Rax, r.Rip = r.Rax, negated(restartFromBlock), r.Rip+syscallBytes
	}
	if t.mark = markIn(r.Orig_rax); t.mark != 0 {
		r.Orig_rax = t.mark.call()
	}
	if r.Rax == negated(restartFromBlock) || r.Rax == negated(uint64(unix.EINTR)) && startsOver(r.Orig_rax) {
		t.mark = cmp.Or(t.mark, newMark(r, 0))
	} else if r.Rax != negated(restartIfUnhandled) {
		t.mark = 0
	}
	if t.mark != 0 {
		t.waitBegan = t.rest.began(t.tid).Add(-t.mark.waited())
	}
}

// timesWaited returns, by thread, how long each marked call has waited.
func (s *saver) timesWaited() map[int]time.Duration {
	waited := map[int]time.Duration{}
	for _, p := range s.live {
		for i, t := range p.threads {
			if t.mark != 0 {
				waited[p.saved.Threads[i].TID] = time.Since(t.waitBegan)
			}
		}
	}
	return waited
}

// endIfDue takes a stopped thread whose call is about to start over. It ends the call if its time is up, or else marks it.
func (t *tracee) endIfDue(waited time.Duration) {
	if t.shortenWait(waited); enteringCall(t.regs).Orig_rax != notInSyscall {
		t.regs.Orig_rax = newMark(&t.regs, waited).number()
	}
}

// setDeadline sees to it that a stopped thread's marked call counts the time that it has waited.
func (u *usher) setDeadline(t *guest, waitedBefore time.Duration) error {
	waited, shortened, limit := waitedBefore+u.absence.counted(), t.regs, timeoutOf(t.regs)
	mark := newMark(&t.regs, waited)
	request, remainder := &shortened.Rdx, shortened.R10
	if mark.call() == unix.SYS_NANOSLEEP {
		request, remainder = &shortened.Rdi, shortened.Rsi
	}
	switch {
	case mark == 0 || enteringCall(t.regs).Orig_rax == notInSyscall:
		return nil
	case startsOver(mark.call()):
		t.endIfDue(waited)
		return nil
	case mark.call() == unix.SYS_POLL:
		shortened.Rdx = uint64(max(int64(int32(shortened.Rdx))-waited.Milliseconds(), 0))
	case remainder != 0:
		*request = remainder
	default: // the top of its stack is lent, while the whole process stands still
		var top [2]int64
		left, err := limit.left(t.tid, waited)
		if err != nil || copyMemory(unix.ProcessVMReadv, t.tid, shortened.Rsp, bytesOf(&top)) != nil {
			return nil
		}
		defer func() { _ = copyMemory(unix.ProcessVMWritev, t.tid, t.regs.Rsp, bytesOf(&top)) }() // fails only as the next one does
		if *request = shortened.Rsp; copyMemory(unix.ProcessVMWritev, t.tid, shortened.Rsp, bytesOf(&left)) != nil {
			return nil
		}
	}
	return u.beginCall(t, shortened, mark)
}

// beginCall has a stopped thread make its call for the time left, and interrupts it at once.
func (u *usher) beginCall(t *guest, shortened unix.PtraceRegs, mark restartMark) error {
	// Requests fail only for a thread that has died, which the waits pass over.
	_, _ = unix.PtraceSetRegs(t.tid, &shortened), unix.PtraceSyscall(t.tid, 0)
	if err := u.await(t, t.stepToCall); err != nil {
		return err
	}
	_, _ = unix.PtraceInterrupt(t.tid), unix.PtraceSyscall(t.tid, 0)
	if err := u.await(t, t.stepToCall); err != nil {
		return err
	}
	_, _, _ = unix.PtraceGetRegs(t.tid, &shortened), unix.PtraceInterrupt(t.tid), unix.PtraceCont(t.tid, 0)
	if shortened.Rax == negated(restartFromBlock) {
		t.regs.Orig_rax = mark.number()
	} else {
		t.regs.Orig_rax, t.regs.Rax = notInSyscall, shortened.Rax
	}
	return u.await(t, t.stopForUsher)
}

func (u *usher) await(t *guest, done func() bool) error {
	for pause := patientBackoff(u.init); !done() && (pause.delay < slowestPoll || !hasDied(t.tid)); {
		if err := pause.wait(); err != nil {
			return err
		}
	}
	return nil
}
