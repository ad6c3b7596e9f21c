package pager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// TagAddress is where every restored process has an inaccessible page of shared memory, which its forks inherit.
const TagAddress = 0x4d01_0000_0000

const (
	// foundWithin is for a process that is not in /proc while it has its memory: as it is born, and as it exits.
	foundWithin    = 30 * time.Second
	searchedAtOnce = 64
)

var errForeign = errors.New("it has unmapped the pager's tag page, or uses a userfaultfd of its own")

func openPagemap(pid int) (int, error) {
	return unix.Open(proc.Path(pid, "pagemap"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
}

// showing returns those of the pagemaps that show s, which nothing else reveals for a fork.
// It registers the page at TagAddress for a moment, and sees which follow. It needs s.mu.
func (s *space) showing(pagemaps ...int) (found []int, err error) {
	s.pager.tree.tagging.Lock()
	defer s.pager.tree.tagging.Unlock()
	tag := onePage(TagAddress / pageSize)
	drop := func(pagemaps []int, ifTagged bool) []int {
		return slices.DeleteFunc(pagemaps, func(pagemap int) bool {
			runs, failure := scanPages(nil, pagemap, tag, pageTracked)
			err = cmp.Or(err, failure)
			return failure != nil || ifTagged == (len(runs) > 0)
		})
	}
	if s.fd < 0 || s.fd.register(tag, registerMissing|registerWrites) != 0 {
		return nil, nil
	}
	found = drop(slices.Clone(pagemaps), false)
	if s.fd.unregister(tag) != 0 {
		return nil, err
	}
	found = drop(found, true) // a child that was copied at such a moment shows it all along
	return found, err
}

// belongsTo reports whether s is the address space that a pagemap shows. It needs s.mu.
func (s *space) belongsTo(pagemap int) (bool, error) {
	found, err := s.showing(pagemap)
	return len(found) > 0, err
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

// findProcess sets s.pagemap, which most wakes never need. It needs s.mu locked.
func (s *space) findProcess() error {
	if s.pagemap >= 0 {
		return nil
	}
	_, err := s.findThreads()
	return err
}

// findThreads lists the threads of every process that has the address space: a vfork's child has its parent's.
// It sets s.pagemap, and needs s.mu locked.
func (s *space) findThreads() (threads []*thread, err error) {
	ctx, cancel := context.WithTimeoutCause(s.pager.ctx, foundWithin, errForeign)
	defer cancel()
	err = persist(ctx, func() error {
		if threads = s.search(); len(threads) > 0 {
			return nil
		} else if s.goneLocked() {
			return errGone
		}
		return errLater
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = context.Cause(ctx)
	}
	return threads, err
}

// search tries each process in the tree's /proc.
func (s *space) search() (threads []*thread) {
	root := s.pager.opts.Keeper.PID()
	pids, _ := proc.List(root, "root/proc")
	for some := range slices.Chunk(pids, searchedAtOnce) {
		byPagemap := map[int][]*thread{}
		for _, pid := range some {
			own := listThreads(root, fmt.Sprint("root/proc/", pid, "/task"))
			for _, t := range own {
				if pagemap, err := unix.Open(proc.Path(root, t.dir+"pagemap"), unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil { // or it has ended
					byPagemap[pagemap] = own
					break
				}
			}
		}
		found, _ := s.showing(slices.Collect(maps.Keys(byPagemap))...) // others may have ended
		for _, pagemap := range found {
			if threads = append(threads, byPagemap[pagemap]...); s.pagemap < 0 {
				s.pagemap = pagemap
				delete(byPagemap, pagemap)
			}
		}
		for pagemap := range byPagemap {
			unix.Close(pagemap)
		}
	}
	return threads
}
