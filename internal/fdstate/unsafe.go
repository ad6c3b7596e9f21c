package fdstate

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	kcmpFile        = 0
	kcmpEpollTarget = 7
)

func sameDescription(a, b held) (bool, error) {
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(a.pid), uintptr(b.pid), kcmpFile, uintptr(a.number), uintptr(b.number), 0)
	if errno != 0 {
		return false, fmt.Errorf("compare descriptors: %w", errno)
	}
	return order == 0, nil
}

// isWatched reports whether target is the nth watch that epoll has under number.
func isWatched(target, epoll held, number, nth int) bool {
	slot := [3]uint32{uint32(epoll.number), uint32(number), uint32(nth)}
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(target.pid), uintptr(epoll.pid), kcmpEpollTarget,
		uintptr(target.number), uintptr(unsafe.Pointer(&slot)), 0)
	return errno == 0 && order == 0
}

func getOwner(fd int) (ownerType, pid int, err error) {
	var owner [2]int32
	if _, _, errno := unix.Syscall(unix.SYS_FCNTL, uintptr(fd), unix.F_GETOWN_EX, uintptr(unsafe.Pointer(&owner))); errno != 0 {
		return 0, 0, fmt.Errorf("read descriptor owner: %w", errno)
	}
	return int(owner[0]), int(owner[1]), nil
}

// command calls shmctl, semctl or msgctl with a buffer.
func (k ipcClass) command(id, command int, buffer []byte) error {
	var errno unix.Errno
	data := unsafe.Pointer(unsafe.SliceData(buffer))
	if k == semaphores {
		_, _, errno = unix.Syscall6(k.control, uintptr(id), 0, uintptr(command), uintptr(data), 0, 0)
	} else {
		_, _, errno = unix.Syscall(k.control, uintptr(id), uintptr(command), uintptr(data))
	}
	if errno != 0 {
		return fmt.Errorf("%sctl %d: %w", k.name, command, errno)
	}
	return nil
}

// copyMessage reads the nth message of a queue without taking it.
func copyMessage(id, nth int, buffer []byte) (int, error) {
	n, _, errno := unix.Syscall6(unix.SYS_MSGRCV, uintptr(id), uintptr(unsafe.Pointer(&buffer[0])),
		uintptr(len(buffer)-messageTypeSize), uintptr(nth), messageCopy|unix.IPC_NOWAIT, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func sendMessage(id int, message []byte) error {
	_, _, errno := unix.Syscall6(unix.SYS_MSGSND, uintptr(id), uintptr(unsafe.Pointer(&message[0])),
		uintptr(len(message)-messageTypeSize), unix.IPC_NOWAIT, 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// cStruct returns the bytes of a value that is laid out as the kernel wants it.
func cStruct[T any](value T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&value)), unsafe.Sizeof(value))
}
