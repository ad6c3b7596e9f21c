package volume

import (
	"bufio"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/moby/sys/reexec"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAMountThatADyingNodeFinishesIsRemovedToo(t *testing.T) {
	nodePID := 1<<23 + unix.Getpid() // which no process has
	mount := func() (isGone func() bool) {
		dir := t.TempDir()
		require.NoError(t, unix.Mount(mountSource(nodePID), dir, "tmpfs", 0, ""))
		t.Cleanup(func() { _ = unmount(dir) })
		return func() bool {
			mounted, err := mountinfo.Mounted(dir)
			return err == nil && !mounted
		}
	}
	cmd := exec.Command(reexec.Self())
	cmd.Args = []string{helperName, strconv.Itoa(nodePID)}
	requests, err := cmd.StdinPipe()
	require.NoError(t, err)
	replies, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	_, err = bufio.NewReader(replies).ReadString('\n')
	require.NoError(t, err)

	earlyIsGone := mount()
	require.NoError(t, cmd.Process.Signal(nodeDiedSignal))
	require.Eventually(t, earlyIsGone, time.Minute, time.Millisecond)
	lateIsGone := mount()
	require.NoError(t, requests.Close())
	require.NoError(t, cmd.Wait())
	require.True(t, lateIsGone())
}
