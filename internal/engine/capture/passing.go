package capture

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

var syscallInstruction = []byte{0x0f, 0x05}

// checkSettled fails with ErrBusy while a process is at something that a wake would get wrong.
func (s *saver) checkSettled() error {
	for _, p := range s.live {
		if slices.ContainsFunc(p.threads, (*tracee).isConnecting) {
			return busy("process %d is making a TCP connection", p.innerID)
		}
	}
	return nil
}

// isConnecting reports whether the thread will repeat a connect. Only the socket that has begun it takes that as the same call.
func (t *tracee) isConnecting() bool {
	switch regs := enteringCall(t.regs); {
	case regs.Orig_rax == unix.SYS_CONNECT:
	case regs.Rax == unix.SYS_CONNECT && t.isAtSystemCall(): // an earlier thaw may have brought it back to the call
	default:
		return false
	}
	link := proc.Path(t.tid, "fd/"+strconv.Itoa(int(int32(t.regs.Rdi))))
	name, _ := os.Readlink(link)
	return strings.HasPrefix(name, "socket:") && strings.HasPrefix(protocolOf(link), "TCP")
}

// isAtSystemCall reports whether the thread's next instruction makes one.
func (t *tracee) isAtSystemCall() bool {
	code := make([]byte, syscallBytes)
	return copyMemory(unix.ProcessVMReadv, t.tid, t.regs.Rip, code) == nil && bytes.Equal(code, syscallInstruction)
}
