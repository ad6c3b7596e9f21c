package pager

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// TagAddress is where every restored process has an inaccessible page of shared memory, which its forks inherit.
const TagAddress = 0x4d01_0000_0000

var errForeign = errors.New("it has unmapped the pager's tag page, or uses a userfaultfd of its own")

func openPagemap(pid int) (int, error) {
	return unix.Open(proc.Path(pid, "pagemap"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
}

// belongsTo reports whether s is the address space that a pagemap shows, which nothing else reveals for
// a fork. It registers the page at TagAddress for a moment, and sees whether the pagemap follows. It needs s.mu.
func (s *space) belongsTo(pagemap int) (bool, error) {
	s.pager.tree.tagging.Lock()
	defer s.pager.tree.tagging.Unlock()
	tag := onePage(TagAddress / pageSize)
	if s.fd < 0 || s.fd.register(tag, RegisterMode) != 0 {
		return false, nil
	}
	during, err := scanPages(nil, pagemap, tag, pageTracked)
	if s.fd.unregister(tag) != 0 || len(during) == 0 {
		return false, err
	}
	after, err := scanPages(nil, pagemap, tag, pageTracked) // a child that was copied at such a moment shows it all along
	return len(after) == 0, err
}

// attachedFor returns the space that the process was restored with, or nil. A space that
// still lives still belongs to that process. The candidates must be locked.
func attachedFor(pid int, candidates []*space) *space {
	if i := slices.IndexFunc(candidates, func(s *space) bool { return s.pid == pid }); i >= 0 && !candidates[i].goneLocked() {
		return candidates[i]
	}
	return nil
}

// identify finds a frozen process's space. The candidates must be locked.
func identify(pagemap, pid int, candidates []*space) (*space, error) {
	if s := attachedFor(pid, candidates); s != nil {
		return s, nil
	}
	for _, s := range candidates {
		if ok, err := s.belongsTo(pagemap); ok || err != nil {
			return s, err
		}
	}
	return nil, errForeign
}

// findProcess sets s.pagemap and s.tasks, which most wakes never need. It needs s.mu locked.
func (s *space) findProcess() error {
	// One that is exiting leaves /proc a moment before it lets go of its memory.
	ctx, cancel := context.WithTimeoutCause(s.pager.ctx, time.Second, errForeign)
	defer cancel()
	err := persist(ctx, func() error {
		if s.pagemap >= 0 || s.search() {
			return nil
		} else if s.goneLocked() {
			return errGone
		}
		return errLater
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return context.Cause(ctx)
	}
	return err
}

// search tries each process in the tree's /proc.
func (s *space) search() bool {
	root := s.pager.opts.Keeper.PID()
	pids, _ := proc.List(root, "root/proc")
	for _, pid := range slices.Backward(pids) {
		tasks := fmt.Sprint("root/proc/", pid, "/task")
		for _, t := range listThreads(root, tasks) {
			pagemap, err := unix.Open(proc.Path(root, t.dir+"pagemap"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
			if err != nil {
				continue // the thread has ended
			}
			if found, _ := s.belongsTo(pagemap); found {
				s.pagemap, s.tasks = pagemap, tasks
				return true
			}
			unix.Close(pagemap)
			break
		}
	}
	return false
}
