package trap

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// wire is a poll of a listener through the kernel's AIO. Unlike poll and epoll, which look again
// when their caller gets to run, it is completed by the calling thread, and so keeps a call that is over by then.
type wire struct {
	listener int
	// context is the wire's own: the kernel leaves the completion to a worker if a context is busy.
	context uintptr
}

// newWire returns an armed wire, which has its own copy of the listener.
func newWire(listener int) (w wire, err error) {
	if w.listener, err = unix.FcntlInt(uintptr(listener), unix.F_DUPFD_CLOEXEC, 0); err != nil {
		return wire{}, err
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		return wire{}, errors.Join(errno, unix.Close(w.listener))
	}
	if err := w.arm(); err != nil {
		w.close()
		return wire{}, err
	}
	return w, nil
}

// arm asks for one event.
func (w wire) arm() error {
	const commandPoll = 5
	request := &struct { // a struct iocb
		_          [2]uint64
		command, _ uint16
		fd         uint32
		events     uint64
		_          [4]uint64
	}{command: commandPoll, fd: uint32(w.listener), events: unix.POLLIN}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return errno
	}
	return nil
}

// take returns the events that have tripped the wire, or 0. It does not wait.
func (w wire) take() (events uint64, err error) {
	var event struct{ _, _, result, _ uint64 }
	var noWait unix.Timespec
	for {
		_, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&noWait)), 0)
		if errno == 0 {
			return event.result, nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// close does not wait for the kernel, which takes some tens of milliseconds to free a context.
func (w wire) close() {
	_ = unix.Close(w.listener)
	go func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0) }()
}
