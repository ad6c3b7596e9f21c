package capture

import (
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/urgent"
)

// rest is how long a thread has slept at least, which only the scheduler knows. The zero value says nothing.
type rest struct {
	since  time.Time
	sleeps int // that the thread has begun in its life
}

// restOf says nothing unless the caller is confined to the thread's processor: each has a clock of its own.
func restOf(tid int) rest {
	_, sleeps := readSchedule(tid) // first, so that began notices a run during the rest of this
	ran, _ := readSchedule(tid)
	_, stat, err := proc.ThreadStat(tid)
	ranStill, _ := readSchedule(tid) // a move to another processor clears it
	now, _ := readSchedule(unix.Gettid())
	if err != nil || ran == 0 || ran != ranStill || now < ran || int(stat[proc.StatProcessor]) != urgent.Core() {
		return rest{}
	}
	const drift = 1000 // that clock is not steered, and can gain one part in so many
	return rest{time.Now().Add((now-ran)/drift - (now - ran)), sleeps}
}

// began returns a time by which the thread, which has just stopped, was in its call.
func (r rest) began(tid int) time.Time {
	if !r.since.IsZero() {
		if _, sleeps := readSchedule(tid); sleeps == r.sleeps+1 { // the stop is one
			return r.since
		}
	}
	return time.Now()
}

// readSchedule returns when a thread last ran and how often it has slept, or zeros.
func readSchedule(tid int) (ran time.Duration, sleeps int) {
	text, _ := proc.Read(tid, "sched")
	fields := proc.Fields(strings.ReplaceAll(text, " ", ""))
	ran, _ = time.ParseDuration(fields.Text("se.exec_start") + "ms")
	sleeps, _ = strconv.Atoi(fields.Text("nr_voluntary_switches"))
	return ran, sleeps
}
