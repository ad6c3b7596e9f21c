package stub

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// RenumberProgram gives the stub's program a descriptor of at least that number, until the test ends. The test must not be parallel.
func RenumberProgram(t *testing.T, least int) {
	before := executable
	program, err := before()
	require.NoError(t, err)
	fd, err := unix.FcntlInt(program.Fd(), unix.F_DUPFD_CLOEXEC, least)
	require.NoError(t, err)
	moved := os.NewFile(uintptr(fd), program.Name())
	executable = func() (*os.File, error) { return moved, nil }
	t.Cleanup(func() {
		executable = before
		moved.Close()
	})
}
