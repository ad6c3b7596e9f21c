package link

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/engine/sockopt"
)

// Linux gives up on bytes that wait in a closed sender.
func TestAllBytesFromAClosedPeerComeBackInTheReadersOwnQueue(t *testing.T) {
	s, sent := wake(t, nil), strings.Repeat("x", 3<<20)
	listener := s.listen(dbAddress, sockopt.Int(unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 2*len(sent)))
	sender, reader := s.dial(dbAddress), s.accept(listener)
	s.send(sender, sent)
	require.NoError(t, unix.Close(sender))
	for range 2 {
		s.await(reader, unix.POLLRDHUP)
		var tokens images
		s, tokens = s.cycle(running{app.Web: {reader}})
		reader = s.resume(app.Web, tokens)[0]
		queued, err := unix.IoctlGetInt(reader, unix.SIOCINQ)
		require.NoError(t, err)
		require.Equal(t, len(sent), queued)
	}
	s.expect(reader, sent)
	s.expectEnd(reader, nil)
}
