package peer

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"

	"tidewell/internal/wait"
)

// socket sits under TLS and makes writes non-blocking. A sender hands its bytes
// to the kernel on its own goroutine, which spares every commit a wake-up; only
// what the kernel has no room for is left to a background writer.
type socket struct {
	net.Conn
	drained chan<- struct{} // told when the background writer has caught up
	// impatient makes Read time out at once if it would wait, which TLS can resume from.
	impatient bool

	mu       sync.Mutex
	raw      syscall.RawConn // set by unblock; until then Write passes through
	queued   []byte
	draining int // bytes that the background writer holds
}

// SyscallConn exposes the TCP socket, for example to peek at a pooled stream.
func (s *socket) SyscallConn() (syscall.RawConn, error) {
	if sc, ok := s.Conn.(syscall.Conn); ok {
		return sc.SyscallConn()
	}
	return nil, syscall.ENOTSOCK
}

func (s *socket) Read(p []byte) (n int, err error) {
	if !s.impatient {
		return s.Conn.Read(p)
	}
	err = syscall.EAGAIN
	if raw, notSocket := s.SyscallConn(); notSocket == nil {
		// The next patient read meets a closed socket or a deadline again.
		_ = raw.Read(func(fd uintptr) bool {
			n, err = syscall.Read(int(fd), p)
			return true
		})
	}
	if n > 0 {
		return n, nil
	} else if err == nil || errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR) {
		return 0, os.ErrDeadlineExceeded
	}
	return 0, os.NewSyscallError("read", err)
}

// unblock makes Write queue its bytes for flush from now on.
func (s *socket) unblock() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, isSocket := s.Conn.(syscall.Conn); isSocket {
		s.raw, err = s.SyscallConn()
	}
	return err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	if s.raw == nil {
		s.mu.Unlock()
		return s.Conn.Write(p)
	}
	defer s.mu.Unlock()
	s.queued = append(s.queued, p...)
	return len(p), nil
}

func (s *socket) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining > 0 || s.raw == nil {
		return
	}
	written := 0
	// Whatever went wrong, drain meets it again and deals with it.
	_ = s.raw.Write(func(fd uintptr) bool {
		n, _ := syscall.Write(int(fd), s.queued)
		written = max(n, 0)
		return true
	})
	if written == len(s.queued) {
		s.queued = s.queued[:0]
		return
	}
	rest := s.queued[written:]
	s.queued, s.draining = nil, len(rest)
	go s.drain(rest)
}

func (s *socket) drain(batch []byte) {
	for len(batch) > 0 {
		if _, err := s.Conn.Write(batch); err != nil {
			_ = s.Close() // the reader reports it
			return
		}
		s.mu.Lock()
		batch, s.queued = s.queued, batch[:0]
		s.draining = len(batch)
		s.mu.Unlock()
	}
	wait.Notify(s.drained)
}

func (s *socket) backlogBytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.queued) + s.draining
}

// shrink frees the buffer of a connection that has gone quiet.
func (s *socket) shrink() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queued) == 0 {
		s.queued = nil
	}
}
