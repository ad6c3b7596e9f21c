package pager

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/urgent"
)

const (
	anyProcessor = -1
	// spareWorkerLife is how long a worker waits for work before it ends, unless it is the last.
	spareWorkerLife = 30 * time.Second
	// wakerPatience is how long a thread may wait for its processor to fall idle.
	wakerPatience = 150 * time.Microsecond
	sparePressure = 0.25
)

// lane is a pool of workers. It grows so that one is always waiting.
type lane struct {
	server    *server
	epoll     int
	urgent    bool
	processor int // to which its workers keep
	waiting   atomic.Int32

	startWaker sync.Once
	waker      *urgent.Waker // nil unless it has a processor
}

func (sv *server) startLane(isUrgent bool, processor int) (*lane, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, sv.stopper, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: stopKey}); err != nil {
		unix.Close(epoll)
		return nil, err
	}
	l := &lane{server: sv, epoll: epoll, urgent: isUrgent, processor: processor}
	l.addWorker()
	return l, nil
}

// close comes after its workers have ended. It does nothing for nil.
func (l *lane) close() {
	if l == nil {
		return
	}
	if unix.Close(l.epoll); l.waker != nil {
		l.waker.Close()
	}
}

func (l *lane) addWorker() {
	l.waiting.Add(1)
	w := &worker{lane: l}
	if !l.urgent {
		l.server.workers.Go(w.work)
		return
	}
	l.server.workers.Go(func() {
		_ = stub.OnOwnThread(func() (err error) {
			w.thread, err = urgent.Begin()
			defer w.thread.End()
			if err = errors.Join(err, l.keepToProcessor()); err != nil {
				warnOnce.Do(func() { slog.Warn("page faults will be slower", "error", err) })
			}
			w.work()
			return nil
		})
	})
}

var warnOnce sync.Once

func (l *lane) keepToProcessor() (err error) {
	if l.processor == anyProcessor {
		return nil
	}
	var only unix.CPUSet
	only.Set(l.processor)
	err = unix.SchedSetaffinity(0, &only)
	l.startWaker.Do(func() {
		if err == nil {
			l.waker, err = urgent.NewWaker()
		}
	})
	return err
}

// worker serves the messages of one lane.
type worker struct {
	*lane
	thread  *urgent.Thread // nil if it is an ordinary one
	scratch [2 * pageSize]byte
	// The thread that has faulted on that page of that space has been left to the waker.
	left     *space
	leftPage uint64
}

func (w *worker) work() {
	for ; ; w.waiting.Add(1) {
		key, err := w.wait()
		if last := w.waiting.Add(-1) == 0; errors.Is(err, unix.ETIME) && !last || err == nil && key == stopKey {
			return
		} else if err != nil {
			continue
		} else if last {
			w.addWorker()
		}
		if watched := w.server.take(key); watched != nil {
			p := watched.pager
			p.fail(watched.handle(w))
			now, used := time.Now(), w.thread.NextJob()
			p.budget.Spend(now, used)
			w.server.budget.Spend(now, used)
			p.serving.Add(-1)
			p.tasks.Done()
		}
	}
}

// wait returns the key of a descriptor that is ready.
func (w *worker) wait() (key int32, err error) {
	if s := w.left; s != nil {
		key, err = awaitEvent(w.epoll, wakerPatience)
		s.wake(w.leftPage) // in case the waker has not had its turn
		if w.left = nil; err == nil {
			return key, nil
		}
	}
	return awaitEvent(w.epoll, spareWorkerLife)
}

// stayAwake spends an idle processor's time to shorten a read, unless others may want it.
func (w *worker) stayAwake(p *Pager) {
	if w.waker != nil && p.opts.Pace.Prices().Pressure < sparePressure {
		w.waker.Watch()
	}
}

// resume lets the threads go on that wait for a page. If they have last run on this processor, they go on here.
func (w *worker) resume(s *space, page uint64) {
	if w.waker != nil && s.chain.processor() == w.processor && w.waker.Post(s.watched.fd, uffdioWake, [2]uint64{page * pageSize, pageSize}) {
		w.left, w.leftPage = s, page
	} else {
		s.wake(page)
	}
}
