package pager

import (
	"bytes"
	"math/bits"
	"strconv"

	"golang.org/x/sys/unix"
)

// The order of events does not say whether a fork copied the address space before a madvise: each
// is reported with no lock held. So the pager keeps a clock in the address space, and advances it
// while an event's sender waits to be read. A fork copies the clock with the rest. A child that
// shows an earlier time was copied before the call took effect, and any other after it began.
//
// A bit of the clock is whether one page of a spare mapping is registered. Changing that takes the
// lock that a fork copies under, and unlike a fill it works while events are under way. The clock
// counts in Gray code, so that one call advances it. Each generation of forks has a row of its own,
// and leaves its parent's as it was copied.

// Every restored process has an inaccessible shared mapping here, which its forks inherit.
const (
	ClockStart = 0x4d01_0000_0000
	ClockBytes = clockRows * clockBits * pageSize
)

const (
	clockBits = 64
	clockRows = 16
	// A space clears the row of its grandchildren, since its children may be copied before it is heard of.
	clearedAhead = 2
)

// moment is a time on the clock of one generation.
type moment struct{ generation, ticks uint64 }

type clock struct {
	now    moment
	broken bool // it was unmapped, or a row could not be cleared
}

func clockRow(generation uint64) pageRange {
	start := ClockStart/pageSize + generation%clockRows*clockBits
	return between(start, start+clockBits)
}

// forked returns the clock of the child that has that userfaultfd.
func (c clock) forked(child uffd) clock {
	c.now = moment{generation: c.now.generation + 1}
	if reused := c.now.generation + clearedAhead; reused >= clockRows && child.unregister(clockRow(reused)) != 0 {
		c.broken = true
	}
	return c
}

// tickBeforeRead advances the clock if the next message may be an event. It reports whether there is
// a message, and whether an event's sender was already waiting at the tick. It needs s.mu locked.
func (s *space) tickBeforeRead() (readable, waiting bool) {
	if readable = s.fd.readable(); !readable || !s.changing() {
		return readable, false
	}
	// Faults make it readable too, and a signal can withdraw one before the read.
	if s.hasUnreadFault() {
		if s.tick(); s.hasUnreadFault() { // a tick can wait long for its lock
			return true, false
		}
	}
	waiting = s.fd.readable()
	return true, s.tick() && waiting
}

// tick reports whether it could advance the clock. It needs s.mu locked.
func (s *space) tick() bool {
	next := moment{s.clock.now.generation, s.clock.now.ticks + 1}
	bit, flip := bits.TrailingZeros64(next.ticks), s.fd.register
	if (next.ticks^next.ticks>>1)>>bit&1 == 0 {
		flip = s.fd.unregister
	}
	if s.clock.broken || flip(onePage(clockRow(next.generation).Start+uint64(bit))) != 0 {
		return false
	}
	s.clock.now = next
	return true
}

// canRead reports whether the space still has the clock that showed m.
func (c clock) canRead(m moment) bool {
	return !c.broken && c.now.generation+clearedAhead < m.generation+clockRows
}

// copiedAt returns what the clock of an earlier generation showed when it was copied. It needs s.mu.
func (s *space) copiedAt(generation uint64) (ticks uint64, err error) {
	for row := clockRow(generation); row.Start < row.End; row.End-- {
		ticks = ticks<<1 | ticks&1
		switch errno := s.fd.probe(onePage(row.End - 1)); errno {
		case unix.ENOENT:
		case unix.EAGAIN, unix.ESRCH:
			return 0, fillError(errno)
		default:
			ticks ^= 1
		}
	}
	return ticks, nil
}

// changing reports whether an event is under way, from the start of its call until after it is read. It needs s.mu.
func (s *space) changing() bool { return s.fd.probe(onePage(allPages.End-1)) == unix.EAGAIN }

func (u uffd) readable() bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(u), Events: unix.POLLIN}}, 0)
	return n > 0
}

// hasUnreadFault is true if it cannot tell. It needs s.mu locked.
func (s *space) hasUnreadFault() bool {
	if s.info == nil { // opening takes longer than reading
		fd, err := unix.Open("/proc/self/fdinfo/"+strconv.Itoa(int(s.fd)), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return true
		}
		s.info = &fd
	}
	var text [256]byte
	n, _ := unix.Pread(*s.info, text[:], 0)
	return !bytes.Contains(text[:max(n, 0)], []byte("\npending:\t0\n"))
}
