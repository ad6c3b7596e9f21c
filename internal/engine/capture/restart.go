package capture

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// poll and nanosleep cannot be repeated for their time left without a change to a register, which the program may count on.
// So they go on in restart_syscall, which has the deadline in the kernel. That call does not tell what it stands for.
// But the kernel ignores the upper half of a call's number, so a restartMark rides there, for the next freeze.

// restartMark has a call's place in markedCalls in its low bits, and above them the milliseconds for which a poll has been asleep.
type restartMark uint32

const (
	markCallBits     = 2
	mostMarkedMillis = 1<<(31-markCallBits) - 1
)

var markedCalls = [1 << markCallBits]uint64{notInSyscall, unix.SYS_POLL, unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP}

func (m restartMark) call() uint64 { return markedCalls[m&(1<<markCallBits-1)] }

func (m restartMark) slept() time.Duration { return time.Duration(m>>markCallBits) * time.Millisecond }

func (m restartMark) number() uint64 { return uint64(m)<<32 | unix.SYS_RESTART_SYSCALL }

// markIn returns the mark of a call's number, or 0.
func markIn(number uint64) restartMark {
	if m := restartMark(number >> 32); m.number() == number && m.call() != notInSyscall {
		return m
	}
	return 0
}

// newMark returns 0 for an interrupted call that needs none.
func newMark(r *unix.PtraceRegs, slept time.Duration) restartMark {
	call := r.Orig_rax
	if call == unix.SYS_POLL && int32(r.Rdx) > 0 || call == unix.SYS_NANOSLEEP && r.Rsi != 0 ||
		call == unix.SYS_CLOCK_NANOSLEEP && r.R10 != 0 && r.Rsi&unix.TIMER_ABSTIME == 0 {
		return restartMark(min(slept.Milliseconds(), mostMarkedMillis))<<markCallBits | restartMark(slices.Index(markedCalls[:], call))
	}
	return 0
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
	} else if r.Rax == negated(restartFromBlock) {
		t.mark = newMark(r, 0)
	}
	if r.Rax != negated(restartFromBlock) && r.Rax != negated(restartIfUnhandled) {
		t.mark = 0
	}
}

// pollsSlept returns, by thread, how long each poll that is under way has been asleep.
func (s *saver) pollsSlept() map[int]time.Duration {
	slept := map[int]time.Duration{}
	for _, p := range s.live {
		for i, t := range p.threads {
			if t.mark.call() == unix.SYS_POLL && t.mark.slept() > 0 {
				slept[p.saved.Threads[i].TID] = t.mark.slept()
			}
		}
	}
	return slept
}

// setDeadline has a stopped thread make its marked call for the time left, and interrupts it at once.
func (u *usher) setDeadline(t *guest, sleptBefore time.Duration) error {
	slept, shortened := sleptBefore+u.absence.counted(), t.regs
	mark := newMark(&t.regs, slept)
	if mark == 0 || enteringCall(t.regs).Orig_rax == notInSyscall {
		return nil
	}
	switch mark.call() {
	case unix.SYS_POLL:
		shortened.Rdx = uint64(max(int64(int32(shortened.Rdx))-slept.Milliseconds(), 0))
	case unix.SYS_NANOSLEEP:
		shortened.Rdi = shortened.Rsi
	default:
		shortened.Rdx = shortened.R10
	}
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
