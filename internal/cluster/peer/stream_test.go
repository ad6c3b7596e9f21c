package peer_test

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/peer/peertest"
)

func openStream(t testing.TB) (out, in net.Conn) {
	nodes := peertest.New(t, 2)
	listener := nodes[1].Listen("bulk")
	out, err := nodes[0].Dial(t.Context(), 2, "bulk")
	require.NoError(t, err)
	in, err = listener.Accept()
	require.NoError(t, err)
	return out, in
}

func TestNoWriteFollowsOneThatTimedOut(t *testing.T) {
	out, in := openStream(t)
	require.NoError(t, out.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
	_, err := out.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	go func() { _, _ = io.Copy(io.Discard, in) }()
	require.NoError(t, out.SetWriteDeadline(time.Time{}))
	_, err = out.Write([]byte("after a torn record"))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func BenchmarkStream(b *testing.B) {
	out, in := openStream(b)
	chunk := make([]byte, 128<<10)
	go func() { _, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, in, make([]byte, len(chunk))) }()
	b.SetBytes(int64(len(chunk)))
	for b.Loop() {
		_, err := out.Write(chunk)
		require.NoError(b, err)
	}
}
