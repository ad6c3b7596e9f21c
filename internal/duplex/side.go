package duplex

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/wait"
)

var (
	errNotTaken = errors.New("the other end has closed")
	errStalled  = errors.New("the other end does not read")
)

// side is one of the connections of a splice. The kernel reports a reset only once, to a read or to a write,
// and shows later reads a clean end. So a side remembers one that went to a write.
type side struct {
	Stream
	sending  sync.Mutex
	wasReset bool // guarded by sending

	readsBounded, writesBounded atomic.Bool
}

// boundReads gives each read HalfOpenTime, the one under way too.
func (s *side) boundReads() {
	s.readsBounded.Store(true)
	_ = s.SetReadDeadline(time.Now().Add(HalfOpenTime))
}

// boundWrites does the same for writes.
func (s *side) boundWrites() {
	s.writesBounded.Store(true)
	_ = s.SetWriteDeadline(time.Now().Add(HalfOpenTime))
}

// followReader renews the bound on writes while the other end may be reading. One write to a slow reader can block for minutes.
func (s *side) followReader(ctx context.Context) {
	for mayBeReading := Follow(s); wait.For(ctx, time.Second); {
		if mayBeReading() {
			s.boundWrites()
		}
	}
}

// hasLastWordsAhead reports whether closing could lose bytes that wait for the other end. It may send more, which
// brings a reset, and the kernel does not keep a closed socket for long.
func (s *side) hasLastWordsAhead() bool {
	return s.writesBounded.Load() || s.readsBounded.Load() && tcpInfo(s).Notsent_bytes > 0
}

// send runs a write, or the sending of the end.
func (s *side) send(write func() error) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	if s.writesBounded.Load() {
		s.boundWrites()
	}
	err := write()
	if err == nil {
		return nil
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		return errStalled
	}
	// A reset that follows a clean end is EPIPE.
	s.wasReset = s.wasReset || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.ETIMEDOUT)
	return fmt.Errorf("%w: %w", errNotTaken, err)
}

func (s *side) Read(p []byte) (int, error) {
	if s.readsBounded.Load() {
		s.boundReads()
	}
	n, err := s.Stream.Read(p)
	if errors.Is(err, io.EOF) && tcpInfo(s).State == unix.BPF_TCP_CLOSE {
		s.sending.Lock() // no write blocks in that state
		defer s.sending.Unlock()
		if s.wasReset {
			return n, syscall.ECONNRESET
		}
	}
	return n, err
}
