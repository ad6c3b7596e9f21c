package sockopt

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Get fills value with a socket option of any type.
func Get(fd, level, name int, value []byte) error {
	size := uint32(len(value))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), uintptr(level), uintptr(name),
		uintptr(unsafe.Pointer(&value[0])), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// HasFilter reports whether a BPF program picks the socket's packets. The kernel counts a classic one's instructions, and refuses to for others.
func HasFilter(fd int) bool {
	var instructions uint32
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_GET_FILTER, 0, uintptr(unsafe.Pointer(&instructions)), 0)
	return errno == unix.EACCES || errno == 0 && instructions > 0
}
