package pager

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/pace"
)

const (
	maxWorkers        = 8
	spareWorkerMillis = 1000 // how long a second worker waits before it ends
	stopSerial        = 0

	// zeroAheadPages spares most of the faults on memory that is used for the first time.
	zeroAheadPages = 128
	// maxReadAheadPages bounds what a fault reads beyond its own page.
	maxReadAheadPages = 32
	// faultPatience is how long a fault waits for an event to clear before its thread tries again.
	faultPatience = time.Millisecond
)

// server waits for the messages of all the tree's userfaultfds. Its workers block in epoll_wait
// themselves, and serve a fault where they read it: every hand-over between threads would add a
// wake-up, which costs about as much as the disk read.
type server struct {
	pager           *Pager
	epoll, stopper  int
	workers, idling atomic.Int32
}

func startServer(p *Pager) (*server, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("start the fault server: %w", err)
	}
	sv := &server{pager: p, epoll: epoll}
	if sv.stopper, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err == nil {
		err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, sv.stopper, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: stopSerial})
	}
	if err != nil {
		sv.close()
		return nil, fmt.Errorf("start the fault server: %w", err)
	}
	sv.addWorker(-1)
	return sv, nil
}

func (sv *server) watch(s *space) error {
	return unix.EpollCtl(sv.epoll, unix.EPOLL_CTL_ADD, int(s.fd), &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: s.serial})
}

func (sv *server) unwatch(s *space) { _ = unix.EpollCtl(sv.epoll, unix.EPOLL_CTL_DEL, int(s.fd), nil) }

func (sv *server) stop() {
	if sv != nil {
		_, _ = unix.Write(sv.stopper, []byte{1, 0, 0, 0, 0, 0, 0, 0})
	}
}

func (sv *server) close() {
	if sv != nil {
		unix.Close(sv.epoll)
		unix.Close(sv.stopper)
	}
}

// addWorker starts a worker that ends after that long without work.
func (sv *server) addWorker(timeoutMillis int) {
	sv.workers.Add(1)
	sv.idling.Add(1)
	sv.pager.tasks.Go(func() {
		defer sv.workers.Add(-1)
		defer sv.idling.Add(-1)
		sv.pager.fail(sv.work(timeoutMillis))
	})
}

func (sv *server) work(timeoutMillis int) error {
	p := sv.pager
	var ready [1]unix.EpollEvent
	var batch [16]message
	for {
		n, err := unix.EpollWait(sv.epoll, ready[:], timeoutMillis)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || n == 0 || ready[0].Fd == stopSerial {
			return err
		}
		if sv.idling.Add(-1) == 0 && sv.workers.Load() < maxWorkers {
			sv.addWorker(spareWorkerMillis)
		}
		p.mu.Lock()
		s := p.spaces[ready[0].Fd]
		p.mu.Unlock()
		if s != nil {
			p.fail(s.serve(batch[:]))
		}
		sv.idling.Add(1)
	}
}

// serve handles messages until there are none.
func (s *space) serve(batch []message) error {
	for p := s.pager; p.ctx.Err() == nil; {
		faults, more, err := s.receive(batch)
		if err != nil {
			return err
		}
		for i, m := range faults {
			if page := m.args[1] / pageSize; i < len(faults)-1 {
				p.tasks.Go(func() { p.fail(s.fault(page)) })
			} else if err := s.fault(page); err != nil {
				return err
			}
		}
		if !more {
			break
		}
	}
	return nil
}

// receive reads a batch, applies its events and returns its faults.
func (s *space) receive(batch []message) (faults []message, more bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return nil, false, nil
	}
	messages, err := s.fd.read(batch)
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return nil, errors.Is(err, unix.EINTR), nil
	} else if err != nil {
		return nil, false, fmt.Errorf("read a userfaultfd: %w", err)
	}
	faults = messages[:0]
	for _, m := range messages {
		if m.event == eventFault {
			faults = append(faults, m)
		} else {
			err = errors.Join(err, s.apply(m))
		}
	}
	// The kernel ends a batch at a fork.
	return faults, len(messages) == len(batch) || len(faults) < len(messages), err
}

func (s *space) fault(page uint64) error {
	p, began := s.pager, time.Now()
	s.mu.RLock()
	at := s.resolve(page)
	s.mu.RUnlock()

	var fill func() error
	used := onePage(at.page)
	if e, ok := at.store.firstPending(between(at.page, at.page+at.readAhead())); !ok || e.Page != at.page {
		p.zeroFaults.Add(1)
		fill = func() error { return s.fillZeros(page, zeroAheadPages) }
	} else if content := at.store.usage.onTrial(at.page); content != nil {
		fill = func() error { return s.install(at.object, at.page, content) }
	} else {
		pages, err := p.image.Read(p.ctx, pace.Fault, e.ID, int(e.Count))
		if err != nil {
			return err
		}
		defer pages.Release()
		used.End = used.Start + uint64(pages.Count())
		fill = func() error { return s.install(at.object, at.page, pages.Bytes) }
		p.countFault()
	}
	if p.learning.Load() {
		at.store.usage.note(used)
	}
	err := fill()
	if errors.Is(err, errLater) {
		ctx, cancel := context.WithTimeout(p.ctx, faultPatience)
		defer cancel()
		if err = persist(ctx, fill); errors.Is(err, context.DeadlineExceeded) {
			err = nil
		}
	}
	p.faultNanos.Add(int64(time.Since(began)))
	// Its thread still waits if another filled the page through another mapping, or if nobody could.
	s.wake(page)
	return err
}

// readAhead returns how many pages to read for a fault: more, the more of the
// pages just before it are in. So a scan doubles its reads, and a random access reads one page.
func (at place) readAhead() uint64 {
	e, ok := at.store.At(at.page)
	if !ok {
		return 1
	}
	var behind uint32
	for behind < min(e.Ordinal, maxReadAheadPages) && at.store.settled.has(e.Ordinal-behind-1) {
		behind++
	}
	return min(max(uint64(behind), 1), at.limit.End-at.page)
}
