package pager

import (
	"slices"
	"sync"
	"time"

	"tidewell/internal/wait"
)

// No message may be read beside a copy: it could be an event, and reading one lets its sender go on. But a fault can be served
// unread, once its address is known from the thread's faultLog. Such a glimpse only says which pending page to bring next,
// so a wrong one costs a read. See journal/design/faults-beside-copies.md.

const (
	// mostLogs is how many threads of a tree have a log at once.
	mostLogs = 32
	// logAfter so many faults in a row, a thread gets a log.
	logAfter = 16
	// logLife outlasts most loads. A log makes every page fault of its thread a little dearer.
	logLife = time.Second
	// stallAfter so long, a copy is taken to have lost its processor.
	stallAfter = 300 * time.Microsecond
	// longestUnread bounds how long glimpses keep the messages of other threads waiting.
	longestUnread = 20 * time.Millisecond
)

// glimpses are a space's fault logs.
type glimpses struct {
	mu      sync.Mutex // guards the fields below; a fault never waits for it
	threads []*loggedThread
	since   time.Time // of the first glimpse after the last message that was read
}

type loggedThread struct {
	tid int       // as the tree numbers it
	log *faultLog // nil until it is open, and if it cannot be
}

// glimpse returns a fault on a pending page whose message is unread, if a log shows one.
func (s *space) glimpse() (m message, found bool) {
	g := &s.glimpses
	if !g.mu.TryLock() {
		return m, false
	}
	defer g.mu.Unlock()
	if g.since.IsZero() {
		g.since = time.Now()
	} else if time.Since(g.since) > longestUnread {
		return m, false
	}
	for _, t := range g.threads {
		if t.log == nil {
			continue
		} else if address, isNew := t.log.latest(); isNew && s.canBring(address/pageSize) {
			return message{event: eventFault, args: [3]uint64{1: address, 2: uint64(t.tid)}}, true
		}
	}
	return m, false
}

// canBring reports whether the page is pending, and no event keeps it out.
func (s *space) canBring(page uint64) bool {
	defer s.unshare(s.share())
	at := s.resolveLocked(page)
	return s.fd >= 0 && at.store.isPending(at.page) && s.isQuiet()
}

// noteRead follows each message that is read. A thread gets a log if its fault has met copies, or its chain is likely to bring some.
func (s *space) noteRead(m message, metCopies bool) {
	g, p := &s.glimpses, s.pager
	if !g.mu.TryLock() {
		return
	}
	defer g.mu.Unlock()
	if g.since = (time.Time{}); m.event != eventFault {
		return
	}
	if i := slices.IndexFunc(g.threads, func(t *loggedThread) bool { return t.tid == m.faulter() }); i >= 0 {
		if log := g.threads[i].log; log != nil {
			log.latest() // that fault is in hand
		}
	} else if (metCopies || s.inRow.Load() >= logAfter) && p.logs.Load() < mostLogs {
		t := &loggedThread{tid: m.faulter()}
		g.threads = append(g.threads, t)
		p.logs.Add(1)
		p.tasks.Go(func() { s.keepLog(t) })
	}
}

// keepLog opens a thread's log, and ends it after logLife. Without one, its faults wait for the copies.
func (s *space) keepLog(t *loggedThread) {
	g, p := &s.glimpses, s.pager
	defer p.logs.Add(-1)
	if tid := p.outerTID(t.tid); tid > 0 {
		if log, err := openFaultLog(tid); err == nil {
			defer log.close()
			g.mu.Lock()
			t.log = log
			g.mu.Unlock()
		}
	}
	wait.For(p.ctx, logLife)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.threads = slices.DeleteFunc(g.threads, func(other *loggedThread) bool { return other == t })
}
