package capture

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// ErrInTransfer is the ErrBusy of a thread in a blocking call that moves all its bytes unless it fails.
// A stop would end the call with a short count, which many programs take for all. See journal/design/stopping-outside-transfers.md.
var ErrInTransfer = busy("a thread waits in a blocking write or receive")

const (
	// transferPatience is how long a freeze waits for transfers to end.
	transferPatience = 200 * time.Millisecond
	// Writes of up to these sizes are whole or nothing: PIPE_BUF, and one piece under the least send buffer.
	atomicPipeBytes, atomicUnixBytes = 4096, 2048
)

// blockedCall is the system call in which a thread sleeps.
type blockedCall struct {
	tid    int
	number int64 // negative for none, as in a page fault
	args   [4]uint64
}

// runnable is all that /proc/TID/syscall says of a thread that runs or waits for a processor.
const runnable = "running\n"

// parseCall takes the text of that file.
func parseCall(tid int, text string) blockedCall {
	call := blockedCall{tid: tid, number: -1}
	_, _ = fmt.Sscan(text, &call.number, &call.args[0], &call.args[1], &call.args[2], &call.args[3])
	return call
}

// isTransfer reports whether a stop could cut the call short. Nothing tells how much it has moved so far.
func (c blockedCall) isTransfer() bool {
	link := proc.Path(c.tid, "fd/"+strconv.Itoa(int(int32(c.args[0]))))
	switch c.number {
	case unix.SYS_WRITE, unix.SYS_SENDTO:
		return isStream(link) && (c.args[2] > atomicUnixBytes || protocolOf(link) != "UNIX-STREAM") || c.args[2] > atomicPipeBytes && typeOf(link) == unix.S_IFIFO
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_PREAD64: // of random bytes or zeros, asleep in a page fault
		return typeOf(link) == unix.S_IFCHR
	case unix.SYS_WRITEV, unix.SYS_PWRITEV2:
		return isStream(link) || typeOf(link) == unix.S_IFIFO
	case unix.SYS_SENDMSG, unix.SYS_SENDFILE:
		return isStream(link)
	case unix.SYS_RECVFROM:
		return c.args[3]&unix.MSG_WAITALL != 0 && c.args[2] > 1 && isStream(link)
	case unix.SYS_RECVMSG:
		return c.args[2]&unix.MSG_WAITALL != 0 && isStream(link)
	case unix.SYS_RECVMMSG:
		return c.args[3]&unix.MSG_WAITFORONE == 0 || c.args[3]&unix.MSG_WAITALL != 0
	}
	return c.number == unix.SYS_SENDMMSG || c.number == unix.SYS_GETRANDOM
}

// typeOf takes a descriptor's link in /proc. It asks no FUSE server, which the node itself may be.
func typeOf(link string) uint16 {
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &stat) // none if it is closed
	return stat.Mode & unix.S_IFMT
}

// isStream is also true of a descriptor that was closed under the call, whose file could be anything.
func isStream(link string) bool {
	kind := typeOf(link)
	return kind == 0 && unix.Faccessat(unix.AT_FDCWD, link, unix.F_OK, unix.AT_SYMLINK_NOFOLLOW) != nil ||
		kind == unix.S_IFSOCK && slices.Contains([]string{"TCP", "TCPv6", "UNIX-STREAM"}, protocolOf(link))
}

func protocolOf(link string) string {
	name := make([]byte, 32)
	_, _ = unix.Getxattr(link, "system.sockprotoname", name) // none if it is closed
	return unix.ByteSliceToString(name)
}

// Frames of a kernel stack.
var (
	leavingFrame  = regexp.MustCompile(`exit_to_user_mode|arch_do_signal`)
	callFrame     = regexp.MustCompile(` (__x64_|__do_|__se_|__|k|do_)sys_`)
	transferFrame = regexp.MustCompile(`sys_(p?write|p?read(v|64|\+)|send|recv|getrandom)`) // reads of /dev/urandom stop at a signal too
	wholeFrames   = regexp.MustCompile(`(?s)(_file_(read|write)_iter|pipe_read|sock_read_iter|eventfd_read)\+.*sys_p?(read|write)`)
)

// mayBeInTransfer judges a runnable thread by its kernel stack. A call that the stack does not name yet may be one,
// and a thread that is on a processor shows no stack.
func mayBeInTransfer(stack string) bool {
	inCall := strings.Contains(stack, "entry_SYSCALL") && !leavingFrame.MatchString(stack)
	return stack == "" || inCall && (!callFrame.MatchString(stack) || transferFrame.MatchString(stack) && !wholeFrames.MatchString(stack))
}

// WaitsInTransfer reports whether a thread under the stub sleeps in a call that keeps the tree from being frozen.
func WaitsInTransfer(init *stub.Init) bool { return sleepsIn(init, blockedCall.isTransfer) }

func sleepsIn(init *stub.Init, matches func(blockedCall) bool) bool {
	return slices.ContainsFunc(descendantsOf(init.PID()), func(pid int) bool {
		tids, _ := proc.List(pid, "task") // none if it is gone
		return slices.ContainsFunc(tids, func(tid int) bool {
			text, _ := proc.Read(tid, "syscall")
			return matches(parseCall(tid, text))
		})
	})
}

// awaitCalls fails with refusal if threads still sleep in such calls at the deadline. It disturbs none.
func awaitCalls(ctx context.Context, init *stub.Init, matches func(blockedCall) bool, deadline time.Time, refusal error) error {
	ctx, cancel := context.WithDeadlineCause(ctx, deadline, refusal)
	defer cancel()
	for pause := newBackoff(ctx, init); sleepsIn(init, matches); {
		if err := pause.wait(); err != nil {
			return err
		}
	}
	return nil
}
