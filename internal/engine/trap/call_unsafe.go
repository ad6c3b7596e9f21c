// Package trap answers the system calls that a seccomp filter holds. A process can
// have only one listener for them: the pager's if it was restored, or else ServeSyncs.
package trap

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Flags are those to install a filter that holds calls with. A signal cannot cut a call short once it is received; see Witness.
const Flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV |
	unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW

// Call is a struct seccomp_notif.
type Call struct {
	id     uint64
	Thread int32
	_      uint32 // flags
	Number int32
	_      [3]uint32 // architecture and instruction pointer
	Args   [6]uint64
}

func ioctl(listener int, request uintptr, arg unsafe.Pointer) unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), request, uintptr(arg))
	return errno
}

// Receive waits for a call. It fails if a signal interrupts the caller, or this thread.
func Receive(listener int) (call Call, ok bool) {
	errno := ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call))
	return call, errno == 0
}

// Continue has the kernel carry the call out.
func (c Call) Continue(listener int) { c.answer(listener, unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE) }

// answer, without flags, makes the call return 0. It fails only if the caller has gone.
func (c Call) answer(listener int, flags uint32) {
	reply := struct {
		id, value    uint64
		errno, flags uint32
	}{id: c.id, flags: flags}
	for errno := unix.EINTR; errno == unix.EINTR; {
		errno = ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&reply))
	}
}
