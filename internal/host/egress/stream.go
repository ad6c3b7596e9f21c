package egress

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/duplex"
)

const (
	// clockSlack covers the coarseness of the kernel's times, and a round of the gate.
	clockSlack = 250 * time.Millisecond
	// minUnreadBytes is more than lies unread in an idle connection of a pool.
	minUnreadBytes = 1 << 10
)

// stream is one outbound connection.
type stream struct {
	to     netip.AddrPort
	inner  *net.TCPConn
	server *server
	abort  context.CancelFunc
	began  time.Time

	mu                    sync.Mutex
	talk                  talk
	isDialling            bool
	outer                 net.Conn // nil until it is dialled
	appEnded, serverEnded bool
	// Of the bytes that came in, how many the app had read at the last look, and when that number last rose.
	received, read int
	readAt         time.Time
}

func (s *stream) noteDial(outer net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isDialling, s.outer, s.talk.moved = outer == nil, outer, time.Now()
}

// noteOutput takes a count of 0 for the end.
func (s *stream) noteOutput(count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.appEnded = count == 0; count > 0 {
		s.followKernel(now)
		s.talk.send(now, count)
	}
}

// noteInput takes a count of 0 for the end, and reports whether the app has had to wait for these bytes.
func (s *stream) noteInput(count int) (awaited bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.followKernel(now)
	s.serverEnded, s.received = count == 0, s.received+count
	return s.talk.receive(now, count)
}

// followKernel accounts for what has left the outer socket's buffer, which can hold minutes of a slow
// upload, and reports whether more is to leave. The caller holds mu.
func (s *stream) followKernel(now time.Time) (isSending bool) {
	if s.outer == nil || s.talk.isMoving(now) {
		return false
	}
	info, unsent := inspect(s.outer)
	last := now.Add(-time.Duration(info.Last_data_sent) * time.Millisecond)
	if info.Bytes_sent > 0 && last.Sub(s.talk.moved) > clockSlack {
		s.talk.keepSending(last)
	}
	if isSending = unsent > 0 && now.Sub(last) < answerWindow; isSending {
		s.talk.keepSending(now)
	}
	return isSending
}

// isReading reports whether the app is working through what has come in. The caller holds mu.
func (s *stream) isReading(now time.Time, unreadByApp int) bool {
	_, undelivered := inspect(s.inner)
	backlog := undelivered + unreadByApp
	if read := s.received - backlog; read != s.read {
		s.read, s.readAt = read, now
	}
	return !s.appEnded && backlog >= minUnreadBytes && now.Sub(s.readAt) < answerWindow
}

// work says what the connection is surely at, as a format for its destination, and else whether the app may await an answer.
func (s *stream) work(now time.Time, unreadByApp int, serverIsDown bool) (format string, inDoubt bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.isDialling && serverIsDown:
		return "", true
	case s.isDialling:
		return "a connection to %s is being made", false
	case s.followKernel(now) || s.talk.isMoving(now) || s.isReading(now, unreadByApp):
		return "a connection to %s is carrying data", false
	case s.serverEnded:
		return "", false
	case s.talk.awaits(now):
		return "the app awaits an answer from %s", false
	}
	return "", !s.appEnded && s.talk.mayAwait(now)
}

// isFirstQuestion reports whether this connection began a run of calls to its server, and the app has spoken only once on it.
func (s *stream) isFirstQuestion() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.began.Equal(s.server.firstCalled) && s.talk.spokeLast.at.IsZero()
}

// abandonedSince returns when a connection that the app has ended last carried anything.
func (s *stream) abandonedSince() (_ time.Time, ended bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	info, _ := inspect(s.inner)
	return s.talk.moved, (s.isDialling || s.outer != nil) && info.State != unix.BPF_TCP_ESTABLISHED
}

// inspect returns a socket's state, and how many of its bytes the other end has not taken. Both are zero once it is closed.
func inspect(conn net.Conn) (info unix.TCPInfo, unsent int) {
	_ = duplex.KernelSocket(conn).Control(func(fd uintptr) {
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
			unsent, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		}
	})
	return info, unsent
}
