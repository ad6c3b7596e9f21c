package capture

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/sys/unix"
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
