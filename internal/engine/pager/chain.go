package pager

import (
	"fmt"
	"golang.org/x/sys/unix"
	"os"
	"sync/atomic"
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
	var stop atomic.Bool
	defer stop.Store(true)
	for served := 1; ; served++ {
		err := s.serve(ctx, wk.scratch)
		if wk.endJob(p, err); err != nil || spinner == nil || p.ctx.Err() != nil || !p.quote().spins || p.server.laneFor(p) != wk.lane {
			return
		}
		if served == seatAfter {
			spinner.Sit(p.quote().diskCore)
			if exp.Is("warm") && s.streak.Load() >= 4 {
				go urgent.Warm(s.outerTid(s.faulter.Load()), &stop)
			}
		}
		if !s.awaitMessage(wk.lane, spinner) {
			return
		}
		p.followedFaults.Add(1)
	}
}

// awaitMessage reports whether one has come at once. The caller must then serve it, as no other worker is woken for it.
func (s *space) awaitMessage(l *lane, spinner *urgent.Spinner) bool {
	section := s.share()
	fd, hosted := s.fd, spinner.Hosted
	spinner.Hosted = false
	if fd >= 0 {
		l.disarm(&s.watched)
	}
	if s.unshare(section); fd >= 0 && (hosted && spinner.Yield(int(fd)) || !hosted && spinner.Await(int(fd))) { // if it has been closed meanwhile, serve finds that out
		return true
	}
	section = s.share()
	err := s.arm()
	s.unshare(section)
	s.pager.fail(err)
	return false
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
