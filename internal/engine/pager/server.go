package pager

import (
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxWorkers        = 8
	spareWorkerMillis = 1000 // how long a second worker waits before it ends
	stopSerial        = 0

	// spinFor is how long a worker polls for the next fault before it sleeps. Faults come in
	// chains, and waking an idle processor costs a third of a disk read.
	spinFor = 80 * time.Microsecond
)

// spinTurns bounds the processors that poll at one time, over all pagers.
var spinTurns = make(chan struct{}, runtime.NumCPU()/4)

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
	scratch := make([]byte, 2*pageSize)
	for servedAt := (time.Time{}); ; servedAt = time.Now() {
		n, err := sv.wait(ready[:], servedAt, timeoutMillis)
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
			p.fail(s.serve(scratch))
		}
		sv.idling.Add(1)
	}
}

func (sv *server) wait(ready []unix.EpollEvent, servedAt time.Time, timeoutMillis int) (int, error) {
	turns, opts := spinTurns, &sv.pager.opts
	if !opts.Pace.Alone(opts.Stack) {
		turns = nil // others have a use for the processors
	}
	select {
	case turns <- struct{}{}:
		for time.Since(servedAt) < spinFor {
			if n, err := unix.EpollWait(sv.epoll, ready, 0); n != 0 {
				<-spinTurns
				return n, err
			}
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // the thread just served may want this processor
		}
		<-spinTurns
	default:
	}
	return unix.EpollWait(sv.epoll, ready, timeoutMillis)
}

// serve handles messages until there are none.
func (s *space) serve(scratch []byte) error {
	var room [16]uint64
	for p, more := s.pager, true; more && p.ctx.Err() == nil; {
		faults := room[:0]
		for range room {
			m, err := s.receive()
			if err != nil {
				return err
			} else if more = m.event != noMessage; !more {
				break
			} else if m.event == eventFault {
				faults = append(faults, m.args[1])
			}
		}
		for i, address := range faults {
			if i < len(faults)-1 {
				p.tasks.Go(func() { p.fail(s.fault(address, nil)) })
			} else if err := s.fault(address, scratch); err != nil {
				return err
			}
		}
	}
	return nil
}

// receive reads a message, and follows it if it is an event.
func (s *space) receive() (message, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return message{}, errGone
	}
	m, err := s.fd.read()
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		return m, fmt.Errorf("read a userfaultfd: %w", err)
	}
	return m, s.apply(m)
}
