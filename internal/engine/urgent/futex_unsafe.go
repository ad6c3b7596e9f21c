package urgent

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/futex.h. The operations are those within one process.
const (
	futexWait, futexWake       = 128, 129
	futexLockPI, futexUnlockPI = 134, 135
	futexOwner                 = 1<<30 - 1
)

func futex(word *atomic.Uint32, operation, value uintptr, limit *unix.Timespec) unix.Errno {
	_, _, errno := unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), operation, value, uintptr(unsafe.Pointer(limit)), 0, 0)
	return errno
}
