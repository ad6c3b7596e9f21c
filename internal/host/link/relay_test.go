package link

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
)

// fill sends until the way is full, and returns how many bytes the other end has acknowledged.
func (s *stack) fill(fd int) (acknowledged int) {
	for piece := make([]byte, 64<<10); ; {
		if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 200); n == 0 {
			unsent, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
			require.NoError(s, err)
			return acknowledged - unsent
		}
		if n, err := unix.SendmsgN(fd, piece, nil, nil, unix.MSG_DONTWAIT); err == nil {
			acknowledged += n
		}
	}
}

func TestARelayDeliversTheLastWordsOfAServerToAClientThatStillSends(t *testing.T) {
	s, _, _ := pooled(t)
	client := s.dial(dbAddress)
	s.expectWake(app.DB)
	s.Reset(app.DB)
	listener := s.listen(dbAddress)
	s.Forward(app.DB)
	server := s.accept(listener)
	said := s.fill(server)
	disconnect(server)
	_, _ = unix.SendmsgN(client, []byte("query"), nil, nil, unix.MSG_NOSIGNAL) // it fails if all has been delivered already
	time.Sleep(100 * time.Millisecond)                                         // the client is slow

	heard := 0
	for piece, n := make([]byte, 64<<10), 1; n > 0; heard += max(n, 0) {
		n, _ = read(client, piece)
	}
	require.GreaterOrEqual(t, heard, said)
}

// relayed returns the outer ends of a connection that was made while its server booted.
func relayed(t testing.TB) (s *stack, client, server int) {
	s, _, _ = pooled(t)
	client = s.dial(dbAddress)
	s.expectWake(app.DB)
	s.Reset(app.DB)
	listener := s.listen(dbAddress)
	s.Forward(app.DB)
	return s, client, s.accept(listener)
}

// flood sends random bytes until the way has been full for a moment.
func (s *stack) flood(fd int) string {
	require.NoError(s, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 200<<10))
	var sent []byte
	for piece := make([]byte, 50001); ; {
		_, _ = rand.Read(piece)
		n, err := unix.SendmsgN(fd, piece, nil, nil, unix.MSG_DONTWAIT)
		if err == nil {
			sent = append(sent, piece[:n]...)
			continue
		}
		require.ErrorIs(s, err, unix.EAGAIN)
		if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 50); n == 0 {
			return string(sent)
		}
	}
}

func TestAFullRelaySurvivesSleepsAndThaws(t *testing.T) {
	for _, cycles := range []int{0, 1, 3} {
		s, client, server := relayed(t)
		up, down := s.flood(client), s.flood(server)
		s.expect(server, up[:100001])
		s.expect(client, down[:70001])
		for cycle := 0; ; cycle++ {
			saved, tokens := s.saveOnceSettled(running{app.Web: {client}, app.DB: {server}})
			if cycle == cycles {
				break // a thaw
			}
			s.Close()
			abort(client)
			abort(server)
			s = wake(t, saved)
			client, server = s.resume(app.Web, tokens)[0], s.resume(app.DB, tokens)[0]
		}
		s.expect(server, up[100001:])
		s.expect(client, down[70001:])
		for _, way := range [][2]int{{client, server}, {server, client}} {
			require.NoError(t, unix.Shutdown(way[0], unix.SHUT_WR))
			s.expectEnd(way[1], nil)
		}
	}
}

func TestASaveFindsEachByteOnceWhileARelayCopies(t *testing.T) {
	s, client, server := relayed(t)
	fds := []int{client, server}
	for round := range 100 {
		var sent [2]string
		for i, fd := range fds {
			data := make([]byte, 1+round*2003)
			_, _ = rand.Read(data)
			s.await(fd, unix.POLLOUT)
			n, err := unix.SendmsgN(fd, data, nil, nil, unix.MSG_DONTWAIT)
			require.NoError(t, err)
			sent[i] = string(data[:n])
		}
		saved, _ := s.saveOnceSettled(running{app.Web: fds})
		ends, err := decode(saved)
		require.NoError(t, err)
		for i, fd := range fds {
			require.True(t, string(ends[i].Unread) == sent[1-i], "round %d: saved %d bytes for %d", round, len(ends[i].Unread), len(sent[1-i]))
			s.expect(fd, sent[1-i])
		}
	}
}

// saveOnceSettled returns the first save that finds no bytes on the move.
func (s *stack) saveOnceSettled(parts running) ([]byte, images) {
	s.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(time.Millisecond) {
		saved, tokens, err := s.trySave(parts)
		if err == nil {
			return saved, tokens
		}
		require.ErrorIs(s, err, errMoving)
		require.True(s, time.Now().Before(deadline), err)
	}
}

func BenchmarkRelay(b *testing.B) {
	_, client, server := relayed(b)
	defer abort(client)
	go func() {
		for piece, err := make([]byte, 64<<10), error(nil); err == nil || errors.Is(err, unix.EINTR); {
			_, err = unix.SendmsgN(server, piece, nil, nil, unix.MSG_NOSIGNAL)
		}
	}()
	buffer := make([]byte, 1<<20)
	b.SetBytes(int64(len(buffer)))
	for b.Loop() {
		for done := 0; done < len(buffer); {
			n, err := read(client, buffer[done:])
			require.NoError(b, err)
			done += n
		}
	}
}
