package volume

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyDeadSocketsAreRemoved(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.RemoveDeadSockets())
	require.NoError(t, os.Mkdir(f.path("a"), 0o700))
	bind := func(name string, kind int) int {
		fd, err := unix.Socket(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
		require.NoError(t, err)
		t.Cleanup(func() { unix.Close(fd) })
		require.NoError(t, unix.Bind(fd, &unix.SockaddrUnix{Name: f.path(name)}))
		return fd
	}
	listener, inbox := bind("a/door", unix.SOCK_STREAM), bind("inbox", unix.SOCK_DGRAM)
	bind("early", unix.SOCK_SEQPACKET)
	require.NoError(t, unix.Listen(listener, 1))
	require.NoError(t, unix.Mknod(f.path("a/dead"), unix.S_IFSOCK|0o600, 0))
	require.NoError(t, unix.Mkfifo(f.path("pipe"), 0o600))
	f.write("file", nil)

	require.NoError(t, f.RemoveDeadSockets())
	require.NoFileExists(t, f.path("a/dead"))
	for _, name := range []string{"a/door", "inbox", "early", "pipe", "file"} {
		require.FileExists(t, f.path(name))
	}
	_, _, err := unix.Accept(listener)
	require.ErrorIs(t, err, unix.EAGAIN)
	_, err = unix.Read(inbox, make([]byte, 1))
	require.ErrorIs(t, err, unix.EAGAIN)
}

// BenchmarkFindSockets times what a boot pays for 100 folders of 1,000 files.
func BenchmarkFindSockets(b *testing.B) {
	f := newFixture(b)
	for i := range 100_000 {
		require.NoError(b, os.MkdirAll(f.path(fmt.Sprint(i/1000)), 0o700))
		require.NoError(b, unix.Mknod(f.path(fmt.Sprint(i/1000, "/", i)), unix.S_IFREG|0o600, 0))
	}
	require.NoError(b, f.Flush(b.Context()))
	for b.Loop() {
		_, err := f.fs.sockets()
		require.NoError(b, err)
	}
}
