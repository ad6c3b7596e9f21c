package fdstate

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

const timerSetTicks = 0x40085400 // TFD_IOC_SET_TICKS

// describeAnonymous handles the descriptors that belong to no file system.
func describeAnonymous(h held, name string, d *description) error {
	switch strings.Trim(strings.TrimPrefix(name, "anon_inode:"), "[]") {
	case "eventfd":
		d.Kind, d.Value = kindEventFD, h.info.Number("eventfd-count", 16)
		if h.info.Number("eventfd-semaphore", 10) == 1 {
			d.Kind = kindSemaphoreFD
		}
	case "signalfd":
		d.Kind, d.Value = kindSignalFD, h.info.Number("sigmask", 16)
	case "eventpoll":
		d.Kind = kindEpoll
	case "inotify":
		d.Kind = kindInotify
	case "timerfd":
		d.Kind = kindTimerFD
		return h.borrow(func(fd int) (err error) {
			d.Timer, err = readTimer(h, fd)
			return err
		})
	case "pidfd":
		// A process that is gone shows as -1, which is no number here.
		if d.Kind, d.Value = kindPidFD, h.info.Number("NSpid", 10); d.Value == 0 {
			return unsupported("a pidfd whose process has been reaped")
		}
	default:
		return unsupported("a descriptor of type %s", name)
	}
	return nil
}

// readTimer reads a timer that keeps running while its process is frozen.
func readTimer(h held, fd int) (*timer, error) {
	for range 100 {
		before, err := proc.FDInfo(h.pid, h.number)
		if err != nil {
			return nil, err
		}
		// This also counts the periods missed since the last read, and rearms the timer.
		var left unix.ItimerSpec
		if err := unix.TimerfdGettime(fd, &left); err != nil {
			return nil, fmt.Errorf("read timerfd: %w", err)
		}
		now := time.Now()
		info, err := proc.FDInfo(h.pid, h.number)
		if err != nil {
			return nil, err
		}
		t := &timer{
			Clock: info.Int("clockid"), Ticks: info.Number("ticks", 10),
			ValueNanos: left.Value.Nano(), IntervalNanos: left.Interval.Nano(),
		}
		if t.IntervalNanos == 0 && t.Ticks != before.Number("ticks", 10) {
			continue // it fired in between, and must not fire twice
		}
		if t.IntervalNanos > 0 && t.ValueNanos == 0 && t.Ticks > 0 {
			t.ValueNanos = t.IntervalNanos
		}
		flags := int(info.Number("settime flags", 8))
		if t.Clock == unix.CLOCK_REALTIME && flags&unix.TFD_TIMER_ABSTIME != 0 && t.ValueNanos > 0 {
			t.SetFlags, t.ValueNanos = flags, now.Add(time.Duration(t.ValueNanos)).UnixNano()
			if t.ValueNanos < now.UnixNano() { // beyond the year 2262
				t.ValueNanos = 1<<63 - 1
			}
		}
		return t, nil
	}
	return nil, busy("a timerfd that keeps firing")
}

// openAnonymous makes a description that needs no other, as descriptor at.
// Every one of these calls spells O_NONBLOCK and O_CLOEXEC as open does.
func (s *script) openAnonymous(d *description, slept, uncounted time.Duration, cloexec, at int) {
	flags := d.Flags&unix.O_NONBLOCK | cloexec
	value := binary.NativeEndian.AppendUint64(nil, d.Value)
	switch d.Kind {
	case kindEventFD, kindSemaphoreFD:
		if d.Kind == kindSemaphoreFD {
			flags |= unix.EFD_SEMAPHORE
		}
		s.expect(at, "make eventfd", unix.SYS_EVENTFD2, 0, flags)
		if d.Value != 0 {
			s.call("count eventfd", unix.SYS_WRITE, at, value, len(value))
		}
	case kindSignalFD:
		s.expect(at, "make signalfd", unix.SYS_SIGNALFD4, -1, value, len(value), flags)
	case kindEpoll:
		s.expect(at, "make epoll", unix.SYS_EPOLL_CREATE1, cloexec)
		s.setNewFlags(at, d.Flags)
	case kindInotify:
		s.expect(at, "make inotify", unix.SYS_INOTIFY_INIT1, flags)
	case kindPidFD:
		s.expect(at, "open pidfd", unix.SYS_PIDFD_OPEN, int(d.Value), d.Flags&(unix.O_NONBLOCK|unix.O_EXCL))
		if cloexec == 0 {
			s.call("keep pidfd across exec", unix.SYS_FCNTL, at, unix.F_SETFD, 0)
		}
	case kindTimerFD:
		t := d.Timer
		s.expect(at, "make timerfd", unix.SYS_TIMERFD_CREATE, t.Clock, flags)
		if t.Clock == unix.CLOCK_MONOTONIC {
			slept = max(slept-uncounted, 0)
		}
		value, ticks := t.after(slept)
		spec := unix.ItimerSpec{Interval: unix.NsecToTimespec(t.IntervalNanos), Value: unix.NsecToTimespec(value)}
		s.call("arm timerfd", unix.SYS_TIMERFD_SETTIME, at, t.SetFlags, cStruct(spec), 0)
		if ticks > 0 {
			s.call("count timerfd", unix.SYS_IOCTL, at, timerSetTicks, cStruct(ticks))
		}
	}
}

// after returns the timer's setting and unread ticks at the end of a sleep. A deadline on the wall clock needs no change.
func (t *timer) after(slept time.Duration) (valueNanos int64, ticks uint64) {
	overdue := slept.Nanoseconds() - t.ValueNanos
	switch {
	case t.SetFlags&unix.TFD_TIMER_ABSTIME != 0 || t.ValueNanos == 0:
		return t.ValueNanos, t.Ticks
	case overdue < 0:
		return -overdue, t.Ticks
	case t.IntervalNanos <= 0:
		return 0, t.Ticks + 1
	case t.Clock == unix.CLOCK_MONOTONIC: // a reader that works once for each tick is not to replay the sleep
		return t.IntervalNanos - overdue%t.IntervalNanos, t.Ticks + 1
	}
	return t.IntervalNanos - overdue%t.IntervalNanos, t.Ticks + 1 + uint64(overdue/t.IntervalNanos)
}
