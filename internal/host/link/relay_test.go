package link

import (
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
