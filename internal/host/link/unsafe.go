package link

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// disconnect resets a connection or stops a listener, whoever else has it open.
func disconnect(fd int) {
	nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
	_, _, _ = unix.Syscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
}
