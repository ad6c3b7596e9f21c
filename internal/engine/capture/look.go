package capture

import (
	"context"
	"errors"
	"regexp"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/urgent"
)

// peerPatience is how long a transfer may take while other threads are stopped. One of them may be its peer.
const peerPatience = 5 * time.Millisecond

// interruptOutsideTransfer seizes a thread and asks it to stop, at a moment when that cuts nothing short.
// After ErrInTransfer the thread may be seized, until the tracing thread ends.
func (s *stopper) interruptOutsideTransfer(ctx context.Context, tid int) (failure error) {
	l := &s.look
	l.tid, l.seized, l.hasReadRest = tid, false, false
	defer func() { l.leftOneSeized = l.leftOneSeized || l.seized && failure != nil }()
	for pause := newBackoff(ctx, s.init); ; {
		err := onProcessorOf(tid, l.interrupt)
		if !errors.Is(err, ErrInTransfer) || pause.slept > l.patience() {
			return err
		} else if err := pause.wait(); err != nil {
			return err
		}
	}
}

// onProcessorOf displaces a thread from its processor, as a real-time one, and tells do which that is.
func onProcessorOf(tid int, do func(here *unix.CPUSet) error) error {
	var usual, here unix.CPUSet
	if err := unix.SchedGetaffinity(0, &usual); err != nil {
		return err
	}
	realTime, _ := urgent.Begin() // without it a hold can break, which the count of switches all but always shows
	defer realTime.End()
	defer func() { _ = unix.SchedSetaffinity(0, &usual) }()
	for range 4 { // displaced, it may go elsewhere
		_, stat, err := proc.ThreadStat(tid)
		if err != nil {
			return err
		} else if here.IsSet(int(stat[proc.StatProcessor])) {
			break
		}
		for _, processor := range []int{int(stat[proc.StatProcessor]), urgent.Core()} { // the node may have lost the first
			here.Zero()
			here.Set(processor)
			if unix.SchedSetaffinity(0, &here) == nil {
				break
			}
		}
	}
	return do(&here)
}

// look is at a thread that is yet to be interrupted.
type look struct {
	tid           int
	seized        bool
	processors    unix.CPUSet // the thread's own
	call, stack   sight       // stack only if it is runnable
	rest          rest        // only in a call that hides its time left
	restarted     restarted
	hasReadRest   bool
	slips         []urgent.Slip // of all threads so far
	leftOneSeized bool          // likewise: without asking it to stop
}

// patience is longer with a thread that needs only a processor, and no peer.
func (l *look) patience() time.Duration {
	if l.call.text == runnable {
		return transferPatience
	}
	return peerPatience
}

var forkFrame = regexp.MustCompile(`sys_(vfork|clone)`)

// isForking reports whether the thread was in a call that may wait for its child.
func (l *look) isForking() bool {
	if l.call.text == runnable {
		return forkFrame.MatchString(l.stack.text)
	}
	call := parseCall(l.tid, l.call.text).number
	return call == unix.SYS_VFORK || call == unix.SYS_CLONE || call == unix.SYS_CLONE3
}

// sight is an open file of the thread's in /proc.
type sight struct {
	fd     int
	text   string // as it was judged
	buffer [pageBytes]byte
}

func (s *sight) open(tid int, name string) (err error) {
	if s.fd, err = unix.Open(proc.Path(tid, name), unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
		return err
	}
	n, err := unix.Pread(s.fd, s.buffer[:], 0)
	s.text = string(s.buffer[:max(n, 0)])
	return err
}

func (s *sight) close() { _ = unix.Close(s.fd) }

// readRest comes once, and before the judgement: a short sleep would be over by its end.
func (l *look) readRest() {
	if l.hasReadRest {
		return
	}
	l.hasReadRest, l.rest, l.restarted = true, rest{}, restarted{}
	text, _ := proc.Read(l.tid, "syscall") // none if it is gone
	call := parseCall(l.tid, text).number
	if mayBeMarked(call) {
		l.rest = restOf(l.tid)
	}
	if call == unix.SYS_RESTART_SYSCALL {
		l.restarted = restartedOf(l.tid)
	}
}

// interrupt judges the thread at leisure. Only the proof that it has not moved since needs it held.
func (l *look) interrupt(here *unix.CPUSet) error {
	l.readRest()
	defer l.call.close()
	if err := l.call.open(l.tid, "syscall"); err != nil {
		return err
	} else if parseCall(l.tid, l.call.text).isTransfer() {
		return ErrInTransfer
	}
	if l.call.text == runnable {
		l.rest, l.restarted = rest{}, restarted{} // it may have entered its next call, and not slept yet
		defer l.stack.close()
		if l.stack.open(l.tid, "stack") != nil || mayBeInTransfer(l.stack.text) {
			return ErrInTransfer
		}
	}
	if errno := l.interruptIfUnmoved(here); errno == unix.EAGAIN {
		return ErrInTransfer
	} else if errno != 0 {
		return errno
	}
	return nil
}
