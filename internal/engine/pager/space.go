package pager

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/image"
	"tidewell/internal/failpoint"
)

var (
	errGone = errors.New("the address space is gone")
	// errLater means that an event must be read first, or that memory is short.
	errLater = errors.New("the address space cannot be filled now")
)

var allPages = between(0, userAddressTop/pageSize)

// space is one living address space.
type space struct {
	pager   *Pager
	serial  int32 // its key in Pager.spaces
	pid     int   // 0 for a fork: the event does not say
	private *store
	reserve *reserve // nil for most
	// mappings are the image's, and some may be gone; see mapsObject.
	mappings   []mapping
	markedRuns atomic.Int64

	// mu is locked from reading an event until it is applied, since the read already lets the
	// sender go on. It is read-locked from finding a page pending until it is marked as loaded.
	// It guards the fields below.
	mu      sync.RWMutex
	fd      uffd    // -1 once closed
	release func()  // ends the Keeper's hold on fd
	gaps    gapList // a fork has none: they lie in MADV_DONTFORK areas
	toMark  []pageRange
	mayFork bool // nothing is left to mark
}

// place is a page of a space, seen as a page of the store behind it.
type place struct {
	store  *store
	object *object // nil for private memory
	page   uint64
	limit  pageRange // the store's pages that the space sees there
}

// resolve finds what is at a page of the space.
func (s *space) resolve(page uint64) place {
	for _, m := range s.mappings {
		if m.Pages.contains(page) {
			o := s.pager.objects[m.Object]
			return place{store: o.store, object: o, page: page - m.Pages.Start + m.First, limit: m.objectPages()}
		}
	}
	return place{store: s.private, page: page, limit: allPages}
}

// storeOf returns the store of o, or that of the space's private memory if o is nil.
func (s *space) storeOf(o *object) *store {
	if o == nil {
		return s.private
	}
	return o.store
}

// apply follows an event. It needs s.mu locked.
func (s *space) apply(m message) error {
	switch m.event {
	case eventFork:
		// If the node dies here the child can read zeros, but the descriptor closes only after the
		// node's last thread has ended, and nothing leaves a sandbox except through those.
		failpoint.Hit("pager.forked")
		return s.pager.adopt(s.fork(uffd(int32(m.args[0]))))
	case eventRemove: // MADV_DONTNEED keeps what is shared, and MADV_REMOVE was trapped
		s.private.discard(pagesOf(m.args[0], m.args[1]))
	case eventUnmap:
		r := pagesOf(m.args[0], m.args[1])
		s.private.discard(r)
		s.gaps = s.gaps.without(r)
	case eventRemap: // only shared memory moves while it is registered, and it was loaded
	}
	return nil
}

// install copies in those of the given pages that are still pending. They belong to o,
// or to the space's private memory if o is nil.
func (s *space) install(o *object, first uint64, content []byte) error {
	return s.installAs(copyProtected, o, first, content)
}

// installAs is install with a mode for private pages. A save takes unprotected ones as changed.
func (s *space) installAs(mode uint64, o *object, first uint64, content []byte) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd < 0 {
		return errGone
	}
	given := between(first, first+uint64(len(content))/pageSize)
	if o == nil {
		if s.pid == 0 {
			if err := s.dropUnmarked(given); err != nil {
				return err
			}
		}
		for e := range s.private.pending(given) {
			if err := s.copyIn(s.private, e, e.Page, content[(e.Page-first)*pageSize:], mode); err != nil {
				return err
			}
		}
		return nil
	}
	o.mu.RLock()
	defer o.mu.RUnlock()
	for _, m := range s.mappings {
		seen, ok := given.intersect(m.objectPages())
		if !ok || s.pager.objects[m.Object] != o {
			continue
		}
		for e := range o.pending(seen) {
			rest := content[(e.Page-first)*pageSize:]
			o.noteHashes(e, rest)
			if err := s.copyIn(o.store, e, e.Page-m.First+m.Pages.Start, rest, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *object) noteHashes(e image.Extent, content []byte) {
	for i := range e.Count {
		o.hashes[e.Ordinal+i].Store(xxh3.Hash(content[i*pageSize:][:pageSize]))
	}
}

// copyIn puts the extent e of st at a page of the space, and marks it. It needs s.mu.
func (s *space) copyIn(st *store, e image.Extent, at uint64, content []byte, mode uint64) error {
	total := uint64(e.Count)
	for i, step := uint64(0), total; i < total; {
		if st != s.private {
			if ok, err := s.mapsObject(at + i); err != nil {
				return err
			} else if !ok {
				i++
				continue
			}
		}
		step = min(step, total-i)
		done, errno := s.fd.copy(at+i, content[i*pageSize:(i+step)*pageSize], mode)
		switch {
		case done > 0:
			st.noteLoaded(e.Ordinal+uint32(i), uint32(done))
			i, step = i+done, total
		case errno == unix.EEXIST:
			st.noteLoaded(e.Ordinal+uint32(i), 1)
			s.fd.wake(at + i)
			i++
		case errno == unix.ENOENT && step > 1: // mprotect splits an area without an event
			step /= 2
		case errno == unix.ENOENT, errno == unix.EINVAL && s.pid == 0 && st == s.private: // shared memory has moved there
			if st == s.private {
				st.discard(onePage(at + i))
			}
			i++
		default:
			return fillError(errno)
		}
	}
	return nil
}

// fillZeros puts zeros at up to count pages, stopping before any that is pending or in a gap.
func (s *space) fillZeros(page, count uint64) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd < 0 {
		return errGone
	}
	if gap, ok := s.gaps.first(between(page, page+count)); ok && gap.Start == page {
		return s.refuse(page)
	} else if ok {
		count = gap.Start - page
	}
	at := s.resolve(page)
	if at.object != nil {
		count = 1 // these would take real memory
	}
	if e, ok := at.store.firstPending(between(at.page, at.page+count)); ok {
		count = e.Page - at.page
	}
	done, errno := uint64(0), unix.ENOENT
	for ; count > 0 && (errno == unix.ENOENT || errno == unix.EINVAL); count /= 2 { // the area may end sooner
		done, errno = s.fd.zero(between(page, page+count))
	}
	if errno == unix.EEXIST && s.private.mayBeMarked(page) { // MADV_FREE leaves a marker, and only a copy replaces one
		done, errno = s.fd.copy(page, zeroPage[:], 0)
	}
	s.private.noteZeros(between(page, page+done))
	if errno == unix.EEXIST || isOutsideArea(errno) { // filled or unmapped meanwhile
		s.fd.wake(page)
	} else if errno != 0 {
		return fillError(errno)
	}
	return nil
}

// isOutsideArea reports whether a fill found no area, one of another kind, or the end of a shared object.
func isOutsideArea(errno unix.Errno) bool {
	return errno == unix.ENOENT || errno == unix.EINVAL || errno == unix.EFAULT
}

func fillError(errno unix.Errno) error {
	switch errno {
	case unix.ESRCH:
		return errGone
	case unix.EAGAIN, unix.ENOMEM, unix.EINTR:
		return errLater
	}
	return fmt.Errorf("fill a page: %w", errno)
}

// persist repeats fill while another goroutine reads the event that is in its way.
func persist(ctx context.Context, fill func() error) error {
	for pause := 10 * time.Microsecond; ; pause = min(2*pause, 10*time.Millisecond) {
		if err := fill(); !errors.Is(err, errLater) {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		time.Sleep(pause)
	}
}

func (s *space) wake(page uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd >= 0 {
		s.fd.wake(page)
	}
}

// gone reports whether the process has exited or called exec. No event says so.
func (s *space) gone() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.goneLocked()
}

func (s *space) goneLocked() bool {
	return s.fd < 0 || s.fd.probe(onePage(allPages.End-1)) == unix.ESRCH
}

func (s *space) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd >= 0 {
		s.pager.drop(s)
		s.release()
		unix.Close(int(s.fd))
		s.fd = -1
	}
}
