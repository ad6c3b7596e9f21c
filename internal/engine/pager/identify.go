package pager

import (
	"errors"
	"slices"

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
