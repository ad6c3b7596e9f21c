package link

import (
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/engine/fdstate"
)

// Options says where a Table lives and whom it tells.
type Options struct {
	// InNet runs a function on a thread in the stack's network namespace.
	InNet func(func() error) error
	// UID owns the sockets.
	UID int
	// OnWake says that a sleeping part has a new connection, or one whose other end runs.
	// It runs on a goroutine of its own, and may be called again.
	OnWake func(app.Part)
}

// Table holds the sockets of one stack's sleeping parts.
type Table struct {
	options Options
	called  map[call]bool     // as saved
	unread  map[app.Part]bool // likewise

	mu      sync.Mutex // guards all below
	held    map[int]*socket
	watcher *watcher // made with the first held socket
	// waiting has the connections that were in a part's accept queue when it was Reset.
	waiting map[app.Part][]int
	relays  map[*relay]bool
	closed  bool
}

type call struct {
	from app.Part
	port uint16
}

// socket is an end that the table has open.
type socket struct {
	fd        int
	part      app.Part
	token     string
	listening bool
	wakesWith app.Part // the part at its other end
}

// Open makes the sockets that a Save recorded. saved may be empty.
func Open(saved []byte, options Options) (*Table, error) {
	ends, err := decode(saved)
	if err != nil {
		return nil, fmt.Errorf("decode links: %w", err)
	}
	t := &Table{
		options: options, held: map[int]*socket{}, waiting: map[app.Part][]int{},
		relays: map[*relay]bool{}, called: map[call]bool{}, unread: map[app.Part]bool{},
	}
	if len(ends) == 0 {
		return t, nil
	}
	var fds []int
	if err := options.InNet(func() (err error) { fds, err = rebuild(ends, options.UID); return err }); err != nil {
		return nil, fmt.Errorf("restore links: %w", err)
	}
	if err := t.holdAll(ends, fds); err != nil {
		t.Close()
		return nil, fmt.Errorf("restore links: %w", err)
	}
	return t, nil
}

func (t *Table) holdAll(ends []end, fds []int) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, e := range ends {
		t.held[fds[i]] = &socket{fd: fds[i], part: e.Part, token: e.Token, listening: e.Condition == listening}
	}
	for i, e := range ends {
		t.unread[e.Part] = t.unread[e.Part] || len(e.Unread) > 0
		switch e.Condition {
		case paired:
			t.held[fds[i]].wakesWith = ends[e.Peer].Part
			t.called[call{e.Part, ends[e.Peer].Local.Port()}] = true
		case orphaned, reset: // a server has yet to end that session, and to free its locks
			t.held[fds[i]].wakesWith = app.Web
			if e.Remote.Addr().Unmap().IsLoopback() {
				t.called[call{e.Part, e.Remote.Port()}] = true
			}
		}
		// Nothing more can arrive on the others.
		if e.Condition == paired || e.Condition == listening {
			if err := t.watch(fds[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// WasConnected reports whether the part's image has a connection to a port of the stack, be it one that has ended.
func (t *Table) WasConnected(part app.Part, port int) bool { return t.called[call{part, uint16(port)}] }

// HadUnread reports whether the part was saved before it had read all that it was sent.
func (t *Table) HadUnread(part app.Part) bool { return t.unread[part] }

// Holds reports whether the table has any socket of the part's.
func (t *Table) Holds(part app.Part) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.held {
		if s.part == part {
			return true
		}
	}
	return false
}

// IsCalled reports whether a new connection waits for a part that is yet to resume.
func (t *Table) IsCalled(part app.Part) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.held {
		if s.part != part || !s.listening {
			continue
		} else if info, err := tcpInfo(s.fd); err == nil && info.Unacked > 0 {
			return true
		}
	}
	return false
}

// Supplier lends a part's sockets to its restore. The table goes on watching them until Release.
func (t *Table) Supplier(part app.Part) fdstate.Supplier { return supplier{t, part} }

type supplier struct {
	table *Table
	part  app.Part
}

func (s supplier) Supply(token string) (int, error) {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	for fd, h := range s.table.held {
		if h.part == s.part && h.token == token {
			return fd, nil
		}
	}
	return -1, fmt.Errorf("the seal has no socket %s of %s", token, s.part)
}

// Release leaves a restored part's sockets to it. Every part that it is connected to is woken: one
// that slept on could owe it an answer, a notice or the release of a lock, and no byte would say so.
func (t *Table) Release(part app.Part) {
	t.mu.Lock()
	defer t.mu.Unlock()
	connected := map[app.Part]bool{}
	for _, s := range t.held {
		if s.part == part {
			t.drop(s)
		} else if s.wakesWith == part {
			connected[s.part] = true
		}
	}
	for other := range connected {
		go t.options.OnWake(other)
	}
}

// Reset prepares for a part to boot afresh: it resets the part's connections and
// frees its ports. Connections that were not accepted yet are kept for Forward.
func (t *Table) Reset(part app.Part) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.held {
		if s.part != part {
			continue
		}
		if s.listening {
			t.waiting[part] = slices.Concat(t.waiting[part], acceptAll(s.fd))
		}
		// Closing would not do: a discarded restore may still have a copy.
		disconnect(s.fd)
		t.drop(s)
	}
}

// Refuse resets the connections that Reset kept, for a part that failed to boot.
func (t *Table) Refuse(part app.Part) {
	for _, fd := range t.takeWaiting(part) {
		abort(fd)
	}
}

func (t *Table) takeWaiting(part app.Part) []int {
	t.mu.Lock()
	defer t.mu.Unlock()
	waiting := t.waiting[part]
	delete(t.waiting, part)
	return waiting
}

func (t *Table) drop(s *socket) {
	t.unwatch(s.fd)
	delete(t.held, s.fd)
	unix.Close(s.fd)
}

// Close closes every socket and relay, and stops watching.
func (t *Table) Close() {
	t.mu.Lock()
	for _, s := range t.held {
		t.drop(s)
	}
	for _, fds := range t.waiting {
		for _, fd := range fds {
			abort(fd)
		}
	}
	for r := range t.relays {
		r.abort()
	}
	w := t.watcher
	t.watcher, t.waiting, t.closed = nil, map[app.Part][]int{}, true
	t.mu.Unlock()
	if w != nil {
		w.file.Close() // waits for the watcher, which may be waiting for the lock
	}
}
