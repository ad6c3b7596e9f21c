package capture

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// Fields and codes of a siginfo.
const (
	siginfoCodeAt, siginfoTimerAt, siginfoOverrunsAt = 8, 16, 20
	sentByTimer, sentByKernel                        = -2, 0x80
)

// intervalSignals are those of process.IntervalTimers.
var intervalSignals = []unix.Signal{unix.SIGALRM, unix.SIGVTALRM, unix.SIGPROF}

// timerOf returns the saved setting of the timer that sent a signal, or zeros.
func (p *process) timerOf(info []byte) (setting [4]int64) {
	code, id := int32(le.Uint32(info[siginfoCodeAt:])), int(le.Uint32(info[siginfoTimerAt:]))
	if i := slices.IndexFunc(p.Timers, func(t posixTimer) bool { return t.ID == id }); i >= 0 && code == sentByTimer {
		return p.Timers[i].Setting
	} else if i := slices.Index(intervalSignals, signalOf(info)); i >= 0 && code == sentByKernel {
		setting = p.IntervalTimers[i]
		setting[3] *= 1000 // from microseconds
	}
	return setting
}

// queues returns the process's lists of pending signals.
func (p *process) queues() []*[][]byte {
	queues := []*[][]byte{&p.Pending}
	for _, th := range p.Threads {
		queues = append(queues, &th.Pending)
	}
	return queues
}

func (p *process) allPending() (infos [][]byte) {
	for _, queue := range p.queues() {
		infos = append(infos, *queue...)
	}
	return infos
}

// dropRepeatedSignals leaves to its timer each signal that came after the timer was read: timers run on in a frozen process.
// earlier has the signals that were pending that long ago, before the reading. Only a period about as short can lose a tick, as in any stall.
func (p *process) dropRepeatedSignals(earlier [][]byte, ago time.Duration) {
	for _, queue := range p.queues() {
		*queue = slices.DeleteFunc(*queue, func(info []byte) bool {
			setting := p.timerOf(info)
			once, left := setting[0] == 0 && setting[1] == 0, time.Unix(setting[2], setting[3]).Sub(time.Unix(0, 0))
			isOld := func(old []byte) bool { return bytes.Equal(old[:siginfoOverrunsAt], info[:siginfoOverrunsAt]) }
			return left > 0 && (once || left <= ago) && !slices.ContainsFunc(earlier, isOld)
		})
	}
}

// startTimers runs at resume. A timer that fell due in the sleep fires at once, and only once.
func (b *program) startTimers(p *process) {
	for which, setting := range p.IntervalTimers {
		if setting == [4]int64{} {
			continue
		}
		at := b.Bytes(bytesOf(&setting))
		if which == unix.ITIMER_REAL {
			b.alarms = append(b.alarms, alarm{at, setting})
		}
		b.Call(unix.SYS_SETITIMER, which, at)
	}
	for _, timer := range p.Timers {
		flags, setting := 0, timer.Setting
		savedNs := map[int]int64{
			unix.CLOCK_REALTIME: b.tree.Descriptors.SavedNanos, unix.CLOCK_MONOTONIC: b.tree.MonotonicNs, unix.CLOCK_BOOTTIME: b.tree.BoottimeNs,
		}[timer.Clock]
		if savedNs != 0 && (setting[2] != 0 || setting[3] != 0) {
			due := time.Unix(setting[2], setting[3]).Add(time.Duration(savedNs))
			if period := time.Unix(setting[0], setting[1]).Sub(time.Unix(0, 0)); period > 0 && timer.Clock == unix.CLOCK_MONOTONIC {
				overdue := time.Unix(0, savedNs).Add(b.absence.counted()).Sub(due)
				due = due.Add(max(overdue, 0).Truncate(period)) // or it would report each tick of the sleep as an overrun
			}
			flags, setting[2], setting[3] = unix.TIMER_ABSTIME, due.Unix(), int64(due.Nanosecond())
		}
		b.Call(unix.SYS_TIMER_SETTIME, timer.ID, flags, bytesOf(&setting)).Allow(unix.ESRCH)
	}
}

// alarm is an ITIMER_REAL as it was saved, and the place of its setting in the table. It cannot be given a deadline.
type alarm struct {
	at      stub.Ref
	setting [4]int64
}

// updateAlarms comes just before the resume, which may be long after the rebuild.
func (b *program) updateAlarms() {
	for _, a := range b.alarms {
		setting := a.setting
		// If periodic, it shows no time left while its signal is pending. The others do only when stopped.
		if setting[2] == 0 && setting[3] == 0 {
			setting[2], setting[3] = setting[0], setting[1]
		}
		setting[2], setting[3] = timeLeft(setting[2], setting[3], time.Microsecond, b.absence.counted())
		setting[3] = max(setting[3], 1) // zero would stop it
		copy(b.Data(a.at, len(bytesOf(&setting))), bytesOf(&setting))
	}
}
