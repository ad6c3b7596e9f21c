package pager

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/urgent"
)

const (
	// mostServing is how many workers a tree keeps busy before its processes get one each.
	mostServing = 32
	// spareWorkerMillis is how long a worker waits for work before it ends, unless it is the last.
	spareWorkerMillis = 30_000

	// A tree's urgent time covers the longest chains of a wake, and later a trickle.
	treeUrgentCores, treeUrgentBurst = 0.05, 500 * time.Millisecond
	// All trees together get half of each core, so the log and the proxy always have the rest.
	nodeUrgentShare, nodeUrgentBurst = 0.5, 20 * time.Millisecond
)

// server waits for the descriptors of all trees. Its workers block in epoll_wait themselves, and serve
// a fault where they read it: every hand-over between threads would add a wake-up.
//
// A fault wakes its worker twice, and on busy cores each time would wait for a turn. So workers
// are urgent threads, for as long as the budgets of the tree and the node last.
type server struct {
	urgent, ordinary lane
	budget           urgent.Budget

	mu      sync.Mutex // guards the fields below
	watches map[int32]*watched
	lastKey int32
}

// lane is a pool of workers. It grows so that one is always waiting.
type lane struct {
	server  *server
	epoll   int
	waiting atomic.Int32
}

// watched is a descriptor. It is armed for one message at a time, so each wakes one worker.
type watched struct {
	pager  *Pager
	fd     int
	key    int32
	handle func(scratch []byte) error // it must arm the descriptor again
}

var theServer = sync.OnceValues(func() (*server, error) {
	sv := &server{watches: map[int32]*watched{}}
	sv.budget.Cores, sv.budget.Burst = nodeUrgentShare*float64(runtime.NumCPU()), nodeUrgentBurst*time.Duration(runtime.NumCPU())
	for _, l := range []*lane{&sv.urgent, &sv.ordinary} {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return nil, fmt.Errorf("start the fault server: %w", err)
		}
		l.server, l.epoll = sv, epoll
		l.addWorker()
	}
	return sv, nil
})

func (sv *server) watch(w *watched) {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	for sv.lastKey++; sv.watches[sv.lastKey] != nil; sv.lastKey++ {
	}
	w.key, sv.watches[sv.lastKey] = sv.lastKey, w
}

// unwatch must come before the descriptor is closed.
func (sv *server) unwatch(w *watched) {
	for _, l := range []*lane{&sv.urgent, &sv.ordinary} {
		_ = unix.EpollCtl(l.epoll, unix.EPOLL_CTL_DEL, w.fd, nil) // it may never have been in that lane
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	delete(sv.watches, w.key)
}

// laneFor returns the lane for a tree's next message.
func (sv *server) laneFor(p *Pager) *lane {
	if now := time.Now(); p.budget.Lasts(now) && sv.budget.Lasts(now) {
		return &sv.urgent
	}
	return &sv.ordinary
}

// arm has a worker of the lane handle the descriptor's next message.
func (l *lane) arm(w *watched) error {
	event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: w.key}
	err := unix.EpollCtl(l.epoll, unix.EPOLL_CTL_MOD, w.fd, event)
	if errors.Is(err, unix.ENOENT) {
		err = unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, w.fd, event)
	}
	if err != nil {
		return fmt.Errorf("watch a descriptor: %w", err)
	}
	return nil
}

func (l *lane) addWorker() {
	l.waiting.Add(1)
	if l != &l.server.urgent {
		go l.work(nil)
		return
	}
	go func() {
		_ = stub.OnOwnThread(func() error {
			thread, err := urgent.Begin()
			if err != nil {
				warnOnce.Do(func() { slog.Warn("page faults will wait for a processor like other work", "error", err) })
			}
			defer thread.End()
			l.work(thread)
			return nil
		})
	}()
}

var warnOnce sync.Once

// work takes a nil thread if it is an ordinary one.
func (l *lane) work(thread *urgent.Thread) {
	var ready [1]unix.EpollEvent
	scratch := make([]byte, 2*pageSize)
	for ; ; l.waiting.Add(1) {
		n, _ := unix.EpollWait(l.epoll, ready[:], spareWorkerMillis) // -1 after a signal
		if last := l.waiting.Add(-1) == 0; n == 0 && !last {
			return
		} else if n <= 0 {
			continue
		} else if last {
			l.addWorker()
		}
		if w := l.server.take(ready[0].Fd); w != nil {
			p := w.pager
			p.fail(w.handle(scratch))
			now, used := time.Now(), thread.NextJob()
			p.budget.Spend(now, used)
			l.server.budget.Spend(now, used)
			p.serving.Add(-1)
			p.tasks.Done()
		}
	}
}

// take returns a descriptor whose Pager is open, and keeps it so.
func (sv *server) take(key int32) *watched {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	w := sv.watches[key]
	if w == nil || w.pager.ctx.Err() != nil {
		return nil
	}
	w.pager.tasks.Add(1)
	w.pager.serving.Add(1)
	return w
}

// letGo comes after a Pager's context has ended. From then on no worker adds to its tasks.
func (sv *server) letGo() {
	sv.mu.Lock()
	sv.mu.Unlock() //nolint:staticcheck // waits for a take that is under way
}
