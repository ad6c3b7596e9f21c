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
	// relay is an epoll between the listener and the poll. It is empty while the poll is being armed: a call
	// just then would leave that, and all calls after it, to a kernel worker, which may come too late.
	relay int
	// context is the wire's own: the kernel leaves the completion to a worker if a context is busy.
	context uintptr
}

// newWire returns an armed wire, which has its own copy of the listener.
func newWire(listener int) (w wire, err error) {
	if w.listener, err = unix.FcntlInt(uintptr(listener), unix.F_DUPFD_CLOEXEC, 0); err != nil {
		return wire{}, err
	}
	if w.relay, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return wire{}, errors.Join(err, unix.Close(w.listener))
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		return wire{}, errors.Join(errno, unix.Close(w.listener), unix.Close(w.relay))
	}
	if err := w.arm(); err != nil {
		w.close()
		return wire{}, err
	}
	return w, nil
}

// arm asks for one event.
func (w wire) arm() error {
	if err := unix.EpollCtl(w.relay, unix.EPOLL_CTL_DEL, w.listener, nil); err != nil && !errors.Is(err, unix.ENOENT) {
		return err
	}
	const commandPoll = 5
	request := &struct { // a struct iocb
		_          [2]uint64
		command, _ uint16
		fd         uint32
		events     uint64
		_          [4]uint64
	}{command: commandPoll, fd: uint32(w.relay), events: unix.POLLIN}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return errno
	}
	return unix.EpollCtl(w.relay, unix.EPOLL_CTL_ADD, w.listener, &unix.EpollEvent{Events: unix.EPOLLIN})
}

// isDeserted reports whether no process has the listener's filter.
func (w wire) isDeserted() bool {
	state := []unix.PollFd{{Fd: int32(w.listener)}}
	_, err := unix.Poll(state, 0)
	return err == nil && state[0].Revents&unix.POLLHUP != 0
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
	_, _ = unix.Close(w.relay), unix.Close(w.listener)
	go func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0) }()
}
