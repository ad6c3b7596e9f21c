package pager

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Events do not say what a child has. Each is reported with no lock held, so another thread's munmap
// or madvise can be read before a fork that came first, or after one that came later. MADV_DONTFORK and
// MADV_WIPEONFORK send none.
//
// So every pending page that a fork would copy has a marker in the page tables: write protection on
// an empty entry. The kernel copies and drops it just as it would the page. A child starts with all
// that may still have a marker as pending, and gets the image's content only where it finds one.

var errUnmarked = errors.New("a large process forked from code that it did not have when it woke")

// fork returns the child that has that userfaultfd. No fill succeeds between a fork's copy and its
// report, so the pages that are unmarked now were so in the copy. It needs s.mu locked.
func (s *space) fork(fd uffd) *space {
	if !s.mayFork {
		s.pager.fail(errUnmarked) // before the child can be served
	}
	private := s.private.clone()
	private.settled = s.private.unmarked.clone()
	return &space{private: private, fd: fd, mappings: s.mappings, mayFork: true}
}

// dropUnmarked voids those pending pages of r that a fork has no marker for. Filling one with zeros is
// the test, as no pending page is in memory. Only a call that must first be read can take a marker away, so
// the answer holds until s.mu is released.
func (s *space) dropUnmarked(r pageRange) error {
	for e := range s.private.pending(r) {
		for page := e.Page; page < e.End(); page++ {
			switch _, errno := s.fd.zero(onePage(page)); {
			case errno == unix.EEXIST:
			case errno == 0:
				s.private.noteZeros(onePage(page))
			case isOutsideArea(errno):
				s.private.discard(onePage(page))
			default:
				return fillError(errno)
			}
		}
	}
	return nil
}

// mapsObject reports whether a page where the image has shared memory still is that. Shared memory has
// no markers, but nothing of it is pending once any has moved or grown, so only private memory
// can have taken its place. That is given its zeros. It needs s.mu.
func (s *space) mapsObject(page uint64) (bool, error) {
	switch errno := s.fd.probe(onePage(page)); errno {
	case unix.EAGAIN, unix.ESRCH:
		return false, fillError(errno)
	case unix.ENOENT:
		return false, nil
	case unix.EINVAL: // shared memory could give that too, and must not get zeros
		if errno = s.fd.unprotect(onePage(page)); errno == 0 {
			_, _ = s.fd.zero(onePage(page)) // if it fails, the page faults again
			return false, nil
		} else if errno != unix.ENOENT {
			return false, fillError(errno)
		}
	}
	return true, nil
}
