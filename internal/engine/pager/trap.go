package pager

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/trap"
)

// listener receives the calls that a TrapFilter holds.
type listener struct {
	watched
	file *os.File
	conn syscall.RawConn
}

// Trap takes over, even if it fails, the listener of a TrapFilter. Call it before the tree runs.
func (p *Pager) Trap(fd int) error {
	l := &listener{file: os.NewFile(uintptr(fd), "seccomp listener")}
	l.conn, _ = l.file.SyscallConn() // fails only for a nil file
	l.watched = watched{pager: p, fd: fd, handle: func(wk *worker) { wk.endJob(p, l.serve()) }}
	p.opts.Sync.Witness.Watch(fd)
	p.server.watch(&l.watched)
	p.listener.Store(l)
	return p.server.ordinary.arm(&l.watched)
}

// serve handles a call, if one is waiting. Receiving blocks whatever the flags, so it polls first.
func (l *listener) serve() error {
	p, state := l.pager, []unix.PollFd{{Fd: int32(l.fd), Events: unix.POLLIN}}
	_, _ = unix.Poll(state, 0) // if a signal cuts it short, it is repeated
	if state[0].Revents&unix.POLLHUP != 0 {
		return nil // no process has the filter
	}
	if state[0].Revents&unix.POLLIN != 0 {
		if call, ok := trap.Receive(l.fd); ok {
			p.opts.Sync.Answer(l.conn, call)
		}
	}
	return p.server.ordinary.arm(&l.watched)
}

// close does nothing for nil.
func (l *listener) close() {
	if l != nil {
		l.pager.server.unwatch(&l.watched)
		l.file.Close()
	}
}
