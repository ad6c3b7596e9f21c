package capture

import (
	"bytes"
	"slices"

	"golang.org/x/sys/unix"
)

// timerTries bounds how often a save asks for timers that keep falling due while it reads them.
const timerTries = 8

// Fields and codes of a siginfo.
const (
	siginfoCodeAt, siginfoTimerAt = 8, 16
	sentByTimer, sentByKernel     = -2, 0x80
)

// timerOf returns the index of the POSIX timer that sent a signal, or -1.
func (p *process) timerOf(info []byte) int {
	if int32(le.Uint32(info[siginfoCodeAt:])) != sentByTimer {
		return -1
	}
	return slices.IndexFunc(p.Timers, func(t posixTimer) bool { return t.ID == int(le.Uint32(info[siginfoTimerAt:])) })
}

func isAlarm(info []byte) bool {
	return signalOf(info) == unix.SIGALRM && le.Uint32(info[siginfoCodeAt:]) == sentByKernel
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

// settleTimers counts once each timer that fell due while the timers were read: they run on in a frozen process. earlier has
// the signals that were pending before. It returns false if a periodic one did, whose setting may be from before or after.
func (p *process) settleTimers(earlier [][]byte) (settled bool) {
	settled = true
	for _, queue := range p.queues() {
		*queue = slices.DeleteFunc(*queue, func(info []byte) bool {
			var setting [4]int64
			if i := p.timerOf(info); i >= 0 {
				setting = p.Timers[i].Setting
			} else if isAlarm(info) {
				setting = p.IntervalTimers[unix.ITIMER_REAL]
			}
			const sender = siginfoTimerAt + 4 // the count of overruns follows
			if setting == [4]int64{} || slices.ContainsFunc(earlier, func(old []byte) bool { return bytes.Equal(old[:sender], info[:sender]) }) {
				return false
			}
			settled = settled && setting[0] == 0 && setting[1] == 0
			return true // the saved timer will send it
		})
	}
	return settled
}
