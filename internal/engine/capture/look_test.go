package capture

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

func TestARunnableThreadIsJudgedByItsKernelStack(t *testing.T) {
	for frames, want := range map[string]bool{
		"anon_pipe_write vfs_write ksys_write":                      true,
		"tcp_recvmsg __sys_recvfrom":                                true,
		"get_random_bytes_user vfs_read ksys_read":                  true,
		"fuse_file_read_iter copy_splice_read __x64_sys_sendfile64": true,
		"vfs_write ksys_write":                                      true,
		"fuse_file_write_iter vfs_write __x64_sys_pwrite64":         false,
		"shmem_file_write_iter vfs_write ksys_write":                false,
		"anon_pipe_read vfs_read ksys_read":                         false,
		"tcp_recvmsg sock_read_iter vfs_read ksys_read":             false,
		"futex_wait __x64_sys_futex":                                false,
	} {
		var stack strings.Builder
		for frame := range strings.FieldsSeq(frames + " do_syscall_64 entry_SYSCALL_64_after_hwframe") {
			fmt.Fprintf(&stack, "[<0>] %s+0x10/0x80\n", frame)
		}
		require.Equal(t, want, mayBeInTransfer(stack.String()), frames)
	}
}

func TestAReadOfRandomBytesThatWaitsForAPageIsATransfer(t *testing.T) {
	for path, want := range map[string]bool{"/dev/urandom": true, os.Args[0]: false} {
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		call := blockedCall{tid: os.Getpid(), number: unix.SYS_READ, args: [4]uint64{uint64(file.Fd()), 0, 1 << 20}}
		require.Equal(t, want, call.isTransfer(), path)
	}
}

func TestWhatWasReadOfASleepIsForgottenOnceTheThreadRuns(t *testing.T) {
	l := &look{hasReadRest: true, rest: rest{sleeps: 1}, restarted: restarted{sleeps: 1}}
	spinner := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	require.NoError(t, spinner.Start())
	t.Cleanup(func() { _ = spinner.Wait() })
	require.Eventually(t, func() bool {
		l.tid, l.seized = spinner.Process.Pid, false
		_ = stub.OnOwnThread(func() error { return onProcessorOf(l.tid, l.interrupt) })
		return l.call.text == runnable
	}, time.Minute, time.Millisecond)
	require.Zero(t, l.rest)
	require.Zero(t, l.restarted)
}
