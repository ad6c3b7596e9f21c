package capture

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bytesOf returns the memory of a value that holds no pointers.
func bytesOf[T any](v *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }

// ptraceInto makes a request whose address argument is a number and whose data is a buffer.
func ptraceInto(request, tid int, address uintptr, data []byte) error {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), address, uintptr(unsafe.Pointer(&data[0])), 0, 0)
	if errno != 0 {
		return fmt.Errorf("ptrace request %#x on thread %d: %w", request, tid, errno)
	}
	return nil
}

func seize(tid int) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(tid), 0, unix.PTRACE_O_TRACESYSGOOD, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func readXState(tid int) ([]byte, error) {
	state := make([]byte, 16<<10)
	vector := &unix.Iovec{Base: &state[0], Len: uint64(len(state))}
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETREGSET, uintptr(tid), unix.NT_X86_XSTATE, uintptr(unsafe.Pointer(vector)), 0, 0)
	if errno != 0 {
		return nil, fmt.Errorf("read vector registers of thread %d: %w", tid, errno)
	}
	return state[:vector.Len], nil
}

// maxPendingSignals bounds the time to read a queue, which the kernel walks anew for each entry.
const maxPendingSignals = 4096

// peekSignals returns the siginfo of each signal queued for the thread, or for its process.
func peekSignals(tid int, shared bool) ([][]byte, error) {
	request := struct {
		offset       uint64
		flags, count uint32
	}{count: 1}
	if shared {
		request.flags = unix.PTRACE_PEEKSIGINFO_SHARED
	}
	var queue [][]byte
	for ; ; request.offset++ {
		info := make([]byte, siginfoBytes)
		n, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_PEEKSIGINFO, uintptr(tid),
			uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&info[0])), 0, 0)
		if errno != 0 {
			return nil, fmt.Errorf("read pending signals of thread %d: %w", tid, errno)
		}
		if n == 0 {
			return queue, nil
		}
		if queue = append(queue, info); len(queue) > maxPendingSignals {
			return nil, unsupported("more than %d pending signals", maxPendingSignals)
		}
	}
}

func readRobustList(tid int) (list [2]uint64, err error) {
	_, _, errno := unix.Syscall(unix.SYS_GET_ROBUST_LIST, uintptr(tid), uintptr(unsafe.Pointer(&list[0])), uintptr(unsafe.Pointer(&list[1])))
	if errno != 0 {
		return list, fmt.Errorf("read robust futexes of thread %d: %w", tid, errno)
	}
	return list, nil
}

// copyMemory moves b to or from another process, with unix.ProcessVMReadv or unix.ProcessVMWritev.
func copyMemory(move func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), pid int, address uint64, b []byte) error {
	n, err := move(pid, []unix.Iovec{{Base: &b[0], Len: uint64(len(b))}}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(b)}}, 0)
	if err == nil && n != len(b) {
		err = unix.EFAULT
	}
	if err != nil {
		return fmt.Errorf("copy memory at %#x of process %d: %w", address, pid, err)
	}
	return nil
}

// openLatch zeroes a word of shared memory and wakes all that wait on it.
func openLatch(word []byte) {
	address := (*uint32)(unsafe.Pointer(&word[0]))
	atomic.StoreUint32(address, 0)
	// It cannot fail on a mapped and aligned word.
	_, _, _ = unix.Syscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(address)), futexWake, everyWaiter)
}
