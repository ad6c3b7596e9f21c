package pager

import (
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/urgent"
)

const (
	// chainAfter so many faults in a row of one thread, its worker stays for the next.
	chainAfter = 4
	// chainGapMillis without a message end a chain. That is past the kernel's next tick, so the wait sets no timer of the processor's.
	chainGapMillis = 5
)

// serveChain serves the space's message. On a node with cores to spare it does not sleep for the disk, and it stays with
// a thread that faults again and again. The two then take turns on one core, which never halts.
func (s *space) serveChain(wk *worker) {
	p := s.pager
	var spinner *urgent.Spinner
	if p.quote().spins && s.followed.CompareAndSwap(false, true) {
		defer s.followed.Store(false)
		spinner = wk.thread.Spin()
		defer spinner.End()
	}
	for ctx := spinner.In(p.ctx); ; {
		err := s.serve(ctx, wk)
		if wk.endJob(p, err); err != nil || spinner == nil || s.inRow.Load() < chainAfter ||
			p.ctx.Err() != nil || !p.quote().spins || p.server.laneFor(p) != wk.lane {
			return
		}
		if !s.awaitMessage(wk.lane) {
			return
		}
		p.followedFaults.Add(1)
	}
}

// noteFaulter counts the faults in a row of one thread.
func (s *space) noteFaulter(tid int) {
	if s.lastFaulter.Swap(int32(tid)) == int32(tid) {
		s.inRow.Add(1)
	} else {
		s.inRow.Store(1)
	}
}

// awaitMessage reports whether one has come soon. The caller must then serve it, as no other worker is woken for it.
func (s *space) awaitMessage(l *lane) bool {
	s.fdOpen.RLock()
	ready := [1]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}}
	if s.fd >= 0 {
		l.disarm(&s.watched)
	}
	if s.fdOpen.RUnlock(); ready[0].Fd < 0 {
		return false
	}
	_, err := unix.Poll(ready[:], chainGapMillis) // if it has been closed meanwhile, serve finds that out
	if ready[0].Revents == unix.POLLIN || err == unix.EINTR {
		return true
	}
	s.pager.fail(s.arm())
	return false
}
