package stack

import (
	"context"
	"errors"
	"reflect"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/wait"
)

// mostHeadStarts leaves most of the ready sandboxes to wakes that are certain.
const mostHeadStarts = 4

var errNotWanted = errors.New("no request has followed the handshake")

// headStart is a session that has no place in the stack's life yet. Its parts are rebuilt, and wait for
// a claim like any others: nothing of them runs, and nothing is spent. See journal/design/hello.md.
type headStart struct {
	session *session
	taken   chan struct{} // closed under Manager.mu, by whoever will claim or drop it
	drop    func()        // returns once nothing of it is left
}

// beginHeadStart needs the resident's lock, and a stack that is at rest.
func (m *Manager) beginHeadStart(id app.ID, bid epoch.Bid) {
	if notes := m.notesOn(id); notes.expected || notes.headStart != nil || !m.headStarts.TryAcquire(1) {
		return
	}
	h := &headStart{session: m.newSession(id, bid), taken: make(chan struct{})}
	h.drop = sync.OnceFunc(func() {
		h.session.cancel(errNotWanted)
		h.session.TearDown(func() {})
		m.note(id, func(n *notes) { n.headStart = nil })
	})
	m.note(id, func(n *notes) { n.expected, n.headStart = true, h })
	m.background.Go(func() {
		defer m.headStarts.Release(1)
		if m.runHeadStart(h); m.take(h) {
			m.Pace.EndWake(string(id))
			h.drop()
		}
	})
}

// runHeadStart returns once it is taken, or has had its time.
func (m *Manager) runHeadStart(h *headStart) {
	s := h.session
	if !m.Pace.PromiseMemory(string(s.ID), wakeBytes(Ask{Wake: app.Web}, s.Before)) {
		return
	}
	ctx, cancel := context.WithTimeout(s.Context(), expectFor)
	defer cancel()
	for _, node := range m.otherReplicas(s.ID) {
		go func() { _ = Expect(ctx, m.Peers, node, s.ID) }()
	}
	_ = s.Prepare(ctx, m.Groups) // a claim meets the same error
	_ = wait.On(ctx, h.taken)
}

// take reports whether the caller is the first.
func (m *Manager) take(h *headStart) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if wait.Closed(h.taken) {
		return false
	}
	close(h.taken)
	return true
}

// sessionFor returns the head start's session if that was made for the same bid, or else a new one. It needs the resident's lock.
func (m *Manager) sessionFor(id app.ID, bid epoch.Bid) *session {
	h := m.notesOn(id).headStart
	if h != nil && m.take(h) && reflect.DeepEqual(h.session.Bid, bid) {
		m.note(id, func(n *notes) { n.headStart = nil })
		return h.session
	}
	return m.newSession(id, bid)
}

// dropHeadStart returns once the stack has none. Two instances must not overlap.
func (m *Manager) dropHeadStart(id app.ID) {
	r := m.lock(id) // or a claim could be adopting it
	h := m.notesOn(id).headStart
	if h != nil {
		m.take(h)
	}
	if r.unlock(); h != nil {
		h.drop()
	}
}
