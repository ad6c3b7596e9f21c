package peertest

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// InOwnNetwork runs the test again in a new network namespace, and reports whether this is that run.
func InOwnNetwork(t *testing.T) bool {
	const marker = "TEST_OWN_NETWORK"
	if os.Getenv(marker) != "" {
		require.NoError(t, exec.Command("ip", "link", "set", "lo", "up").Run())
		return true
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), marker+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return false
}
