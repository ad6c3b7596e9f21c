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

// Trap takes over, even if it fails, the listener of a TrapFilter. Call it before the tree runs.
func (p *Pager) Trap(listener int) error {
	if err := unix.SetNonblock(listener, true); err != nil {
		unix.Close(listener)
		return fmt.Errorf("watch trapped calls: %w", err)
	}
	file := os.NewFile(uintptr(listener), "seccomp listener")
	p.mu.Lock()
	p.listener = file
	p.mu.Unlock()
	conn, err := file.SyscallConn()
	if err != nil {
		return fmt.Errorf("watch trapped calls: %w", err)
	}
	p.tasks.Go(func() {
		// The read ends when Close closes the file.
		_ = conn.Read(func(fd uintptr) bool {
			p.serveCalls(conn, int(fd))
			return false
		})
		// It also ends, for good, if a signal meets Go's poller inside the listener's poll, which then reports an error.
		_ = conn.Control(func(fd uintptr) { p.fail(p.serveCallsBlocking(conn, int(fd))) })
	})
	return nil
}

// serveCallsBlocking takes up a thread until Close, or until no process has the filter.
func (p *Pager) serveCallsBlocking(conn syscall.RawConn, listener int) error {
	for p.ctx.Err() == nil {
		p.serveCalls(conn, listener)
		state := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}, {Fd: int32(p.server.stopper), Events: unix.POLLIN}}
		if _, err := unix.Poll(state, -1); err != nil && !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("watch trapped calls: %w", err)
		} else if state[0].Revents&unix.POLLHUP != 0 {
			break
		}
	}
	return nil
}

// serveCalls handles the calls that are waiting. Receiving blocks whatever the flags, so it polls first.
func (p *Pager) serveCalls(conn syscall.RawConn, listener int) {
	for p.ctx.Err() == nil {
		state := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(state, 0); err == nil && state[0].Revents&(unix.POLLIN|unix.POLLERR) == 0 {
			return
		} else if state[0].Revents&unix.POLLIN == 0 {
			continue // a signal cut the poll short
		}
		call, ok := trap.Receive(listener)
		if !ok || p.opts.Sync.Takes(conn, call) {
			continue
		}
		if err := p.settle(call); err != nil && !errors.Is(err, errGone) && call.IsStillHeld(listener) {
			p.fail(fmt.Errorf("prepare for system call %d: %w", call.Number, err))
			return
		}
		call.Continue(listener)
	}
}

// settle does what must come before a call.
func (p *Pager) settle(call trap.Call) error {
	r, flags := userPages(call.Args[0], call.Args[1]), call.Args[3]
	remaps := call.Number == unix.SYS_MREMAP || call.Number == unix.SYS_REMAP_FILE_PAGES
	if call.Number == unix.SYS_SHMAT { // the call does not give the size
		r = userPages(call.Args[1], userAddressTop)
	}
	if err := p.loadShared(r, remaps); err != nil {
		return err
	}
	if call.Number != unix.SYS_MREMAP {
		return p.loadPrivate(int(call.Thread), r, call.Number == unix.SYS_MADVISE && int32(call.Args[2]) == madviseGuardInstall)
	}
	if call.Args[2] > call.Args[1] || flags&(unix.MREMAP_FIXED|unix.MREMAP_DONTUNMAP) != 0 {
		return p.loadPrivate(int(call.Thread), r, true)
	}
	return nil
}

func userPages(address, sizeBytes uint64) pageRange {
	start := min(address, userAddressTop)
	return pagesOf(start, start+min(max(sizeBytes, 1), userAddressTop-start))
}

// loadShared loads the shared memory that any process had at r. If that is to be remapped, it can
// show any part of its object, and in the place of any other, so all are loaded.
func (p *Pager) loadShared(r pageRange, remaps bool) (err error) {
	var parts []mapping
	for _, l := range p.layout.Spaces {
		parts = append(parts, mappingsWithin(l.Mappings, r)...)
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
func (p *Pager) loadPrivate(thread int, r pageRange, forGood bool) error {
	pagemap, err := openPagemap(thread)
	if err != nil {
		return err
	}
	defer unix.Close(pagemap)
	runs, err := scanPages(nil, pagemap, r, pageTracked)
	if err != nil || len(runs) == 0 {
		return err
	}
	var caller *space
	err = p.eachSpace(func(s *space) error {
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
