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

// compareDescriptions orders the descriptions behind two descriptors, as kcmp does.
func compareDescriptions(a, b held) (int, error) {
	return kcmpOrder(unix.Syscall6(unix.SYS_KCMP, uintptr(a.pid), uintptr(b.pid), kcmpFile, uintptr(a.number), uintptr(b.number), 0))
}

// compareWithWatch orders a's description and that of the nth watch that epoll has under number.
func compareWithWatch(a, epoll held, number, nth int) (int, error) {
	slot := [3]uint32{uint32(epoll.number), uint32(number), uint32(nth)}
	return kcmpOrder(unix.Syscall6(unix.SYS_KCMP, uintptr(a.pid), uintptr(epoll.pid), kcmpEpollTarget,
		uintptr(a.number), uintptr(unsafe.Pointer(&slot)), 0))
}

func kcmpOrder(result, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, fmt.Errorf("compare descriptors: %w", errno)
	}
	return [...]int{0, -1, 1, 1}[result&3], nil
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
