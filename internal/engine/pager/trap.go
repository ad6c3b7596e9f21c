package pager

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/trap"
	"tidewell/internal/pace"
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
	l.watched = watched{pager: p, fd: fd, handle: l.serve}
	p.opts.Sync.Witness.Watch(fd)
	p.server.watch(&l.watched)
	p.listener.Store(l)
	return p.server.ordinary.arm(&l.watched)
}

// serve handles a call, if one is waiting. Receiving blocks whatever the flags, so it polls first.
func (l *listener) serve([]byte) error {
	p, state := l.pager, []unix.PollFd{{Fd: int32(l.fd), Events: unix.POLLIN}}
	_, _ = unix.Poll(state, 0) // if a signal cuts it short, it is repeated
	if state[0].Revents&unix.POLLHUP != 0 {
		return nil // no process has the filter
	}
	if state[0].Revents&unix.POLLIN != 0 {
		if call, ok := trap.Receive(l.fd); ok && !p.opts.Sync.Takes(l.conn, call) {
			if err := l.settle(call); err != nil && !errors.Is(err, errGone) && call.IsStillHeld(l.fd) {
				return fmt.Errorf("prepare for system call %d: %w", call.Number, err)
			}
			call.Continue(l.fd)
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

// settle does what must come before a call.
func (l *listener) settle(call trap.Call) error {
	r, flags := userPages(call.Args[0], call.Args[1]), call.Args[3]
	remaps := call.Number == unix.SYS_MREMAP || call.Number == unix.SYS_REMAP_FILE_PAGES
	if call.Number == unix.SYS_SHMAT { // the call does not give the size
		r = userPages(call.Args[1], userAddressTop)
	}
	if err := l.loadShared(r, remaps); err != nil {
		return err
	}
	if call.Number != unix.SYS_MREMAP {
		return l.loadPrivate(int(call.Thread), r, call.Number == unix.SYS_MADVISE && int32(call.Args[2]) == madviseGuardInstall)
	}
	if call.Args[2] > call.Args[1] || flags&(unix.MREMAP_FIXED|unix.MREMAP_DONTUNMAP) != 0 {
		return l.loadPrivate(int(call.Thread), r, true)
	}
	return nil
}

func userPages(address, sizeBytes uint64) pageRange {
	start := min(address, userAddressTop)
	return pagesOf(start, start+min(max(sizeBytes, 1), userAddressTop-start))
}

// loadShared loads the shared memory that any process had at r. If that is to be remapped, it can
// show any part of its object, and in the place of any other, so all are loaded.
func (l *listener) loadShared(r pageRange, remaps bool) (err error) {
	p := l.pager
	var parts []mapping
	for _, space := range p.layout.Spaces {
		parts = append(parts, mappingsWithin(space.Mappings, r)...)
	}
	if remaps && len(parts) > 0 {
		return p.loadObjects()
	}
	for _, m := range parts {
		err = cmp.Or(err, p.loadObject(p.objects[m.Object], m.objectPages()))
	}
	return err
}

func (p *Pager) loadObjects() (err error) {
	for _, o := range p.objects {
		err = cmp.Or(err, p.loadObject(o, allPages))
	}
	return err
}

// loadPrivate loads what a thread has of the image at r. With forGood it is then served no longer,
// so that nothing in a registered area is ever taken for a marker, or for an unchanged page, that is not one.
func (l *listener) loadPrivate(thread int, r pageRange, forGood bool) error {
	pagemap, err := openPagemap(thread)
	if err != nil {
		return err
	}
	defer unix.Close(pagemap)
	runs, err := scanPages(nil, pagemap, r, pageTracked)
	if err != nil || len(runs) == 0 {
		return err
	}
	p := l.pager
	var caller *space
	err = p.tree.each(func(s *space) error {
		s.mu.RLock()
		defer s.mu.RUnlock()
		if caller != nil {
			return nil
		}
		ok, err := s.belongsTo(pagemap)
		if ok {
			caller = s
		}
		return err
	})
	if err != nil || caller == nil {
		return cmp.Or(err, errForeign)
	}
	caller.mu.RLock()
	caller.trust(r)
	stored := slices.Collect(caller.storedAt(r))
	caller.mu.RUnlock()
	for _, part := range stored {
		err = cmp.Or(err, p.load(p.ctx, pace.Fault, caller, nil, part))
	}
	if err != nil || !forGood {
		return err
	}
	return caller.stopServing(rangesOf(runs, pageRun.isTracked))
}

// stopServing unregisters loaded pages. The next save takes them as new.
func (s *space) stopServing(areas []pageRange) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range areas {
		if s.fd < 0 {
			return errGone
		} else if errno := s.fd.unregister(r); errno != 0 && errno != unix.EINVAL { // or it has been unmapped
			return fmt.Errorf("unregister memory: %w", errno)
		}
	}
	return nil
}
