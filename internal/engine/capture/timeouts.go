package capture

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"
)

// timeout is the relative timeout that an interrupted call has in memory.
type timeout struct {
	address  uint64        // of two words, seconds and a fraction; 0 if there is none
	fraction time.Duration // the unit of the second word
	isLeft   bool          // the kernel keeps the time left there, so it may be written
	expired  unix.Errno    // what the call returns when its time is up
}

// timeoutOf leaves out the calls that need no help: a deadline passes by itself, and
// epoll_wait and a relative futex return early, after which the caller reads the clock.
func timeoutOf(r unix.PtraceRegs) timeout { return timeoutOfCall(enteringCall(r).Orig_rax, r) }

func timeoutOfCall(call uint64, r unix.PtraceRegs) timeout {
	switch call {
	case unix.SYS_SELECT:
		return timeout{r.R8, time.Microsecond, true, 0}
	case unix.SYS_PSELECT6:
		return timeout{r.R8, time.Nanosecond, true, 0}
	case unix.SYS_PPOLL:
		return timeout{r.Rdx, time.Nanosecond, true, 0}
	case unix.SYS_NANOSLEEP:
		return timeout{cmp.Or(r.Rsi, r.Rdi), time.Nanosecond, r.Rsi != 0, 0}
	case unix.SYS_CLOCK_NANOSLEEP:
		if clock := int32(r.Rdi); r.Rsi&unix.TIMER_ABSTIME == 0 && clock >= 0 && clock != unix.CLOCK_PROCESS_CPUTIME_ID {
			return timeout{cmp.Or(r.R10, r.Rdx), time.Nanosecond, r.R10 != 0, 0}
		}
	case unix.SYS_RT_SIGTIMEDWAIT:
		return timeout{r.Rdx, time.Nanosecond, false, unix.EAGAIN}
	case unix.SYS_SEMTIMEDOP:
		return timeout{r.R10, time.Nanosecond, false, unix.EAGAIN}
	case unix.SYS_IO_GETEVENTS:
		return timeout{r.R8, time.Nanosecond, false, 0}
	}
	return timeout{}
}

// shortenWait takes the time slept off the timeout of the call that the thread is about to repeat.
// A wait for descriptors is repeated even with no time left, so that it sees an answer that has come.
func (t *tracee) shortenWait(slept time.Duration) {
	limit := timeoutOf(t.regs)
	if limit.address == 0 {
		return
	}
	words, err := limit.left(t.tid, slept)
	if err != nil || limit.isLeft && copyMemory(unix.ProcessVMWritev, t.tid, limit.address, bytesOf(&words)) == nil {
		return
	}
	if words == [2]int64{} {
		t.regs.Rax = negated(uint64(limit.expired))
	}
}

// left reads the timeout, and takes some time off it.
func (limit timeout) left(tid int, passed time.Duration) (words [2]int64, err error) {
	err = copyMemory(unix.ProcessVMReadv, tid, limit.address, bytesOf(&words))
	words[0], words[1] = timeLeft(words[0], words[1], limit.fraction, passed)
	return words, err
}

// timeLeft takes slept off a span, down to zero. The span may be too long for a Duration.
func timeLeft(seconds, fractions int64, fraction, slept time.Duration) (leftSeconds, leftFractions int64) {
	seconds, fractions = seconds-int64(slept/time.Second), fractions-int64(slept%time.Second/fraction)
	if fractions < 0 {
		seconds, fractions = seconds-1, fractions+int64(time.Second/fraction)
	}
	if seconds < 0 {
		return 0, 0
	}
	return seconds, fractions
}
