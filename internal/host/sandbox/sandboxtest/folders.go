// Package sandboxtest lets tests change what the machine has installed, without changing it for others.
package sandboxtest

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// HasOwnFolders runs the test again in a mount namespace where those folders are empty, and reports true only there.
func HasOwnFolders(t *testing.T, dirs ...string) bool {
	const mark = "TIDEWELL_TEST_OWN_FOLDERS"
	if os.Getenv(mark) == "" {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env, again.SysProcAttr = append(os.Environ(), mark+"=1"), &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
		output, err := again.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return false
	}
	for _, dir := range dirs {
		require.NoError(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "mode=755"))
	}
	return true
}
