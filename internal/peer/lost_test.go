package peer_test

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/duplex"
	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
)

// deafen has the kernel drop all that comes for a connection, as if its machine were gone.
func deafen(t *testing.T, conn net.Conn) {
	dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	require.NoError(t, duplex.KernelSocket(conn).Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0))
		require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll}))
	}))
}

func TestAStreamEndsWithItsOtherMachineButNotForASlowReader(t *testing.T) {
	t.Parallel()
	network := new(peertest.Network)
	entry, home := network.Start(t, peer.Options{Self: 1}), network.Start(t, peer.Options{Self: 2})
	listener := home.Listen("news")
	open := func() (atEntry, atHome net.Conn) {
		atEntry, err := entry.Dial(t.Context(), home.Self(), "news")
		require.NoError(t, err)
		atHome, err = listener.Accept()
		require.NoError(t, err)
		return atEntry, atHome
	}
	const size = 64 << 20
	slowReader, writer := open()
	go writer.Write(make([]byte, size)) //nolint:errcheck // the reader counts

	var orphans []net.Conn
	for _, sent := range []string{"", "news"} {
		lost, orphan := open()
		deafen(t, lost)
		_, err := io.WriteString(orphan, sent)
		require.NoError(t, err)
		require.NoError(t, orphan.SetReadDeadline(time.Now().Add(time.Minute)))
		orphans = append(orphans, orphan)
	}
	for _, orphan := range orphans {
		_, err := orphan.Read(make([]byte, 1))
		require.Error(t, err)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	_, err := io.CopyN(io.Discard, slowReader, size)
	require.NoError(t, err)
}
