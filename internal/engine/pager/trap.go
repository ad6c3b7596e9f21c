package pager

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/trap"
	"tidewell/internal/pace"
)

// Untrapped, as the sixth argument of mremap or madvise, lets the call pass TrapFilter.
// It is for the calls that rebuild a process. A tenant that uses it harms only its own memory.
const Untrapped = 0x7469646577656c6c

const madviseGuardInstall, shmRemap = 102, 0o40000

// TrapFilter returns the seccomp program that a restored process must run under. Unless FiltersApart,
// the first serves the whole tree. Its listener goes to Pager.Trap. It holds syncs, and the calls that userfaultfd cannot follow:
//
//   - MADV_DOFORK lets forks copy pending pages that have no markers.
//   - MADV_GUARD_INSTALL sends no event.
//   - MADV_REMOVE sends the same event as MADV_DONTNEED, which keeps shared content.
//   - remap_file_pages, and shmat with SHM_REMAP, replace a mapping without an event.
//   - mremap takes pages to other addresses, and grows shared memory without an event.
//   - A large process gets its markers when it first forks.
//
// The sandbox must refuse process_madvise and io_uring, which would give the same advice unseen.
func (p *Pager) TrapFilter(space int) []unix.SockFilter {
	const (
		numberAt, thirdAt, sixthAt       = 0, 16 + 2*8, 16 + 5*8
		attach, exemption, notify, allow = 10, 13, 17, 18 // places in the program
	)
	var program []unix.SockFilter
	emit := func(code uint16, k uint32) { program = append(program, unix.SockFilter{Code: code, K: k}) }
	load := func(offset uint32) { emit(unix.BPF_LD|unix.BPF_W|unix.BPF_ABS, offset) }
	// jump compares with k. A target of 0 is the next instruction.
	jump := func(k uint32, ifEqual, ifNot int) {
		skip := func(target int) uint8 { return uint8(max(target-len(program)-1, 0)) }
		program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: k, Jt: skip(ifEqual), Jf: skip(ifNot)})
	}
	load(numberAt)
	jump(unix.SYS_MREMAP, exemption, 0)
	jump(unix.SYS_REMAP_FILE_PAGES, notify, 0)
	jump(unix.SYS_SHMAT, attach, 0)
	jump(unix.SYS_MADVISE, 0, allow)
	load(thirdAt)
	jump(unix.MADV_REMOVE, exemption, 0)
	jump(unix.MADV_DOFORK, exemption, 0)
	jump(madviseGuardInstall, exemption, 0)
	emit(unix.BPF_RET|unix.BPF_K, unix.SECCOMP_RET_ALLOW)
	load(thirdAt)
	emit(unix.BPF_ALU|unix.BPF_AND|unix.BPF_K, shmRemap)
	jump(0, allow, notify)
	load(sixthAt)
	jump(Untrapped&(1<<32-1), 0, notify)
	load(sixthAt + 4)
	jump(Untrapped>>32, allow, 0)
	emit(unix.BPF_RET|unix.BPF_K, unix.SECCOMP_RET_USER_NOTIF)
	return trap.HoldSyncs(append(program, forkFilter(p.originals[space].heldCode)...)...)
}

// forkFilter holds the calls from that code which copy an address space, and allows all else.
// Programs that the tree starts inherit the filter, but have their code elsewhere.
func forkFilter(code []Span) []unix.SockFilter {
	const (
		numberAt, callerAt, firstAt = 0, 8, 16
		load, jump                  = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_K
		lowHalf                     = 1<<32 - 1
	)
	allow := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}
	if len(code) == 0 {
		return []unix.SockFilter{allow}
	}
	program := []unix.SockFilter{
		{Code: load, K: numberAt},
		{Code: jump | unix.BPF_JEQ, K: unix.SYS_FORK, Jt: 4},
		{Code: jump | unix.BPF_JEQ, K: unix.SYS_CLONE, Jf: 2},
		{Code: load, K: firstAt},
		{Code: jump | unix.BPF_JSET, K: unix.CLONE_VM, Jf: 1},
		allow,
	}
	for _, span := range code {
		for start := span.Start; start <= span.End; start = (start | lowHalf) + 1 { // the address is that after the call
			program = append(program, []unix.SockFilter{
				{Code: load, K: callerAt + 4},
				{Code: jump | unix.BPF_JEQ, K: uint32(start >> 32), Jf: 4},
				{Code: load, K: callerAt},
				{Code: jump | unix.BPF_JGE, K: uint32(start), Jf: 2},
				{Code: jump | unix.BPF_JGT, K: uint32(min(span.End, start|lowHalf)), Jt: 1},
				{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
			}...)
		}
	}
	return append(program, allow)
}

// Trap takes over, even if it fails, the listener of a TrapFilter. Call it before the tree runs.
func (p *Pager) Trap(listener int) error {
	if err := unix.SetNonblock(listener, true); err != nil {
		unix.Close(listener)
		return fmt.Errorf("watch trapped calls: %w", err)
	}
	file := os.NewFile(uintptr(listener), "seccomp listener")
	p.mu.Lock()
	p.listeners = append(p.listeners, file)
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
	if call.Number == unix.SYS_FORK || call.Number == unix.SYS_CLONE {
		return p.markAll()
	}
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
	grows := call.Args[2] > call.Args[1]
	if flags&unix.MREMAP_MAYMOVE != 0 && grows || flags&(unix.MREMAP_FIXED|unix.MREMAP_DONTUNMAP) != 0 {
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
		for _, o := range p.objects {
			err = cmp.Or(err, p.loadObject(o, allPages))
		}
		return err
	}
	for _, m := range parts {
		err = cmp.Or(err, p.loadObject(p.objects[m.Object], m.objectPages()))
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
	if err := p.load(p.ctx, pace.Fault, caller, nil, r); err != nil || !forGood {
		return err
	}
	return caller.stopServing(runs)
}

// stopServing unregisters loaded pages. The next save takes them as new.
func (s *space) stopServing(runs []pageRun) error {
	var areas []pageRange
	for _, run := range runs {
		areas = appendRange(areas, run.pageRange)
	}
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
