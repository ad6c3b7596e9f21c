package pager

import (
	"path"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
	"tidewell/internal/pace"
)

// Each fork needs a copy of the pages that its parent had not loaded, and shares the others. So once the living forks of
// a process could take its memory limit in copies, it is loaded before it makes more. No page can be filled during a fork,
// and a loop of them leaves no time between, so the thread is stopped as it returns from the next.

// brood is a space's forks that may need copies.
type brood struct {
	forks   []offspring
	crowded bool // it is being loaded
}

type offspring struct {
	*space
	pendingPages int64 // at its birth
}

// countFork needs s.mu locked.
func (s *space) countFork(child *space) {
	limit := s.pager.opts.MemoryBytes / pageSize
	var pending int64
	for r := range s.bare.outside(allPages) {
		for e := range child.private.pending(r) {
			pending += int64(e.Count)
		}
	}
	if limit == 0 || pending == 0 {
		return
	}
	s.forks = append(slices.DeleteFunc(s.forks, offspring.hasEnded), offspring{child, pending})
	var all int64
	for _, f := range s.forks {
		all += f.pendingPages
	}
	if all > limit && !s.crowded {
		s.crowded = true
		s.pager.tasks.Go(s.loadForForks)
	}
}

// hasEnded does not wait for a fork that is locked, which may be so by its parent.
func (f offspring) hasEnded() bool {
	if !f.mu.TryRLock() {
		return false
	}
	defer f.mu.RUnlock()
	return f.goneLocked()
}

// stopForkers comes before a message is read, which could let one go on. It needs s.mu locked.
func (s *space) stopForkers() error {
	if !s.crowded {
		return nil
	}
	unread, err := s.unreadCalls()
	for _, t := range unread.forks {
		tried := make(chan struct{})
		s.pager.tasks.Go(func() {
			_ = stub.OnOwnThread(func() error { // the stop ends with this thread
				err := t.stop()
				if close(tried); err != nil { // it is stopped already, or is being frozen
					return err
				}
				s.loadForForks()
				return nil
			})
		})
		<-tried
	}
	return err
}

// loadForForks leaves pending what cannot be read: nobody may ever need it.
func (s *space) loadForForks() {
	for r := range s.bare.outside(allPages) {
		_ = s.pager.stream(pace.WorkingSet, s, nil, r)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.brood = brood{}
}

// stop keeps the thread from returning to its program while the calling thread lives. It does not disturb a fork.
func (t *thread) stop() error {
	pids, err := unix.Open(proc.Path(t.root, "ns/pid"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(pids)
	inner, _ := strconv.Atoi(path.Base(t.dir))
	tid, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(pids), unix.NS_GET_PID_FROM_PIDNS, uintptr(inner))
	if errno != 0 {
		return errno
	} else if err := unix.PtraceSeize(int(tid)); err != nil {
		return err
	}
	return unix.PtraceInterrupt(int(tid))
}
