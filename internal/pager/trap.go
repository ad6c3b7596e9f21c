package pager

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"tidewell/internal/pace"
)

// Untrapped, as the sixth argument of mremap or madvise, lets the call pass TrapFilter.
// It is for the calls that rebuild a process. A tenant that uses it harms only its own memory.
const Untrapped = 0x7469646577656c6c

// TrapFlags are the flags to install TrapFilter with. A signal does not cut a held call short.
const TrapFlags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV |
	unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW

const madviseGuardInstall, shmRemap = 102, 0o40000

// TrapFilter returns the seccomp program that every restored process must run under.
// Its listener goes to Pager.Trap. It holds the calls that userfaultfd cannot follow:
//
//   - MADV_WIPEONFORK and MADV_GUARD_INSTALL send no event.
//   - MADV_REMOVE sends the same event as MADV_DONTNEED, which keeps shared content.
//   - remap_file_pages, and shmat with SHM_REMAP, replace a mapping without an event.
//   - The events of mremap can overtake those of another thread that freed its target.
func TrapFilter() []unix.SockFilter {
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
	jump(unix.MADV_WIPEONFORK, exemption, 0)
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
	emit(unix.BPF_RET|unix.BPF_K, unix.SECCOMP_RET_ALLOW)
	return program
}

// Trap takes over, even if it fails, the listener of TrapFilter. Call it before the tree runs.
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
			p.serveCalls(int(fd))
			return false
		})
	})
	return nil
}

// serveCalls handles the calls that are waiting. Receiving blocks whatever the flags, so it polls first.
func (p *Pager) serveCalls(listener int) {
	for p.ctx.Err() == nil {
		state := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(state, 0); err == nil && state[0].Revents&(unix.POLLIN|unix.POLLERR) == 0 {
			return
		} else if state[0].Revents&unix.POLLIN == 0 {
			continue // a signal cut the poll short
		}
		call, errno := receiveCall(listener)
		if errno != 0 {
			continue // a signal interrupted the caller, or this thread
		}
		if err := p.settle(call); err != nil {
			p.fail(err)
			return
		}
		continueCall(listener, call.id)
	}
}

// settle loads the ranges of a call. It does so in every space, as nothing tells which is the caller's.
func (p *Pager) settle(call trappedCall) error {
	moves := call.number == unix.SYS_MREMAP
	mayGrow := moves || call.number == unix.SYS_REMAP_FILE_PAGES
	source, target := userPages(call.args[0], call.args[1]), pageRange{}
	if call.number == unix.SYS_SHMAT { // the call does not give the size
		source = userPages(call.args[1], userAddressTop)
	} else if moves && call.args[3]&unix.MREMAP_FIXED != 0 { // a fork that is under way keeps what this replaces
		target = userPages(call.args[4], call.args[2])
	}
	return p.eachSpace(func(s *space) (err error) {
		// The call may empty a range without an event, and a later fork must not bring that back.
		if err = persist(p.ctx, s.confirmLosses); err == nil && moves {
			err = persist(p.ctx, s.survey)
		}
		for _, r := range []pageRange{source, target} {
			if err == nil {
				err = s.settle(r, mayGrow)
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dropTraces(source)
		s.dropTraces(target)
		if err == nil { // a fork that is reported before the move must not save what moved as unchanged
			s.private.discard(target)
		}
		return err
	})
}

func userPages(address, sizeBytes uint64) pageRange {
	start := min(address, userAddressTop)
	return pagesOf(start, start+min(max(sizeBytes, 1), userAddressTop))
}

func (s *space) settle(r pageRange, mayGrow bool) error {
	p := s.pager
	for _, m := range mappingsWithin(s.currentMappings(), r) {
		needed := m.objectPages()
		if mayGrow {
			needed = allPages
		}
		if err := p.loadObject(p.objects[m.Object], needed); err != nil {
			return err
		}
	}
	return p.load(p.ctx, pace.Fault, s, nil, r)
}
