package capture

import (
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// sigtimedwait and its like have no restart_syscall, so after a stop they wait for their whole timeout again.
// An alarm stops such a thread once more when its time is up, and so ends the call.

const (
	// alarmSlack lets the thread get back into its call, from when on its rest counts.
	alarmSlack = 2 * time.Millisecond
	// mostAlarms bounds those that follow one another, because each came a little early.
	mostAlarms = 8
)

type alarm struct {
	init       *stub.Init
	tid        int
	startTicks uint64 // of the thread
	call       int64
	delay      time.Duration
	earlier    int // alarms for this call
}

// endWhenDue takes a stopped thread that is about to repeat such a call. It ends the call if its time is up, or else marks it and sets an alarm.
func (t *tracee) endWhenDue(init *stub.Init, waited time.Duration, earlierAlarms int) {
	limit := timeoutOf(t.regs)
	left, err := limit.left(t.tid, waited)
	if err != nil {
		return
	} else if left == [2]int64{} {
		t.regs.Rax = negated(uint64(limit.expired))
		return
	}
	const century = 100 * 365 * 24 * 3600
	if _, stat, err := proc.ThreadStat(t.tid); err == nil && earlierAlarms < mostAlarms && left[0] < century {
		delay := time.Duration(left[0])*time.Second + time.Duration(left[1])*limit.fraction + alarmSlack
		go alarm{init, t.tid, stat[proc.StatStartTicks], int64(t.regs.Orig_rax), delay, earlierAlarms}.run()
	}
	t.regs.Orig_rax = newMark(&t.regs, waited).number()
}

func (a alarm) run() {
	select {
	case <-time.After(a.delay):
		_ = stub.OnOwnThread(a.ring) // it fails for a thread that is dead, or in a freeze, which sets its own
	case <-a.init.Dying():
	}
}

func (a alarm) ring() error {
	t := &tracee{tid: a.tid}
	s := &stopper{init: a.init, alarms: a.earlier + 1}
	defer s.releaseStragglers()
	defer s.release()
	return onProcessorOf(a.tid, func(*unix.CPUSet) error {
		t.rest = restOf(a.tid)
		if t.rest.since.IsZero() || time.Since(t.rest.since) < a.delay/2 || !a.findsCall() {
			return nil // it has gone on meanwhile
		} else if err := seize(a.tid); err != nil {
			return err
		}
		s.byPID = map[int]*tracedProcess{a.tid: {threads: []*tracee{t}}}
		return unix.PtraceInterrupt(a.tid)
	})
}

func (a alarm) findsCall() bool {
	_, stat, err := proc.ThreadStat(a.tid)
	text, _ := proc.Read(a.tid, "syscall") // none if it is gone
	return err == nil && stat[proc.StatStartTicks] == a.startTicks && parseCall(a.tid, text).number == a.call
}
