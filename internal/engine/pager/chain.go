package pager

import (
	"fmt"
	"golang.org/x/sys/unix"
	"os"
	"tidewell/internal/engine/urgent"
	"tidewell/internal/exp"
)

// seatAfter so many messages in a row, the next are worth a move to the disk's core.
const seatAfter = 8

// serveChain serves the space's message. On a node with cores to spare it then stays with the space
// for as long as the next one follows at once, and sleeps neither for that nor for the disk.
func (s *space) serveChain(wk *worker) {
	p := s.pager
	var spinner *urgent.Spinner
	if p.quote().spins && s.followed.CompareAndSwap(false, true) {
		defer s.followed.Store(false)
		spinner = wk.thread.Spin()
		defer spinner.End()
	}
	ctx := spinner.In(p.ctx)
	defer func() {
		if wk.unarmed {
			defer s.holdOpen()()
			p.fail(s.arm())
		}
	}()
	for served := 1; ; served++ {
		err := s.serve(ctx, wk)
		if wk.endJob(p, err); err != nil || spinner == nil || p.ctx.Err() != nil || !p.quote().spins || p.server.laneFor(p) != wk.lane {
			return
		}
		if served == seatAfter {
			spinner.Sit(p.quote().diskCore)
		}
		if wk.hosted && s.streak.Load() < 4 || exp.Is("serial") && s.streak.Load() == 0 || !s.awaitMessage(wk, spinner) {
			return
		}
		p.followedFaults.Add(1)
	}
}

func (s *space) awaitMessage(wk *worker, spinner *urgent.Spinner) bool {
	done := s.holdOpen()
	fd := s.fd
	if fd >= 0 && !wk.unarmed {
		wk.lane.disarm(&s.watched)
	}
	wk.unarmed = true
	done()
	return fd >= 0 && (wk.hosted && spinner.Yield(int(fd)) || !wk.hosted && spinner.Await(int(fd)))
}

func (s *space) outerTid(tid int32) int {
	ns := s.pager.pidns.Load()
	if ns == nil {
		if s.pid == 0 {
			return 0
		}
		f, err := os.Open(fmt.Sprintf("/proc/%d/ns/pid", s.pid))
		if err != nil {
			return 0
		}
		s.pager.pidns.Store(f)
		ns = f
	}
	n, _, errno := unix.RawSyscall(unix.SYS_IOCTL, ns.Fd(), 0x8004b706, uintptr(tid))
	if errno != 0 {
		return 0
	}
	return int(n)
}
