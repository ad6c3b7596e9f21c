package stack

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

const crawlingCopyPatience = 2 * time.Second

// stayAway keeps the stack from starting on this node for so long, or until comeBack. A longer stay stands.
func (m *Manager) stayAway(id app.ID, d time.Duration) (comeBack func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	until := time.Now().Add(d)
	if until.After(m.leaving[id]) {
		m.leaving[id] = until
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.leaving[id].Equal(until) {
			delete(m.leaving, id)
		}
	}
}

// keepsAway needs mu.
func (m *Manager) keepsAway(id app.ID) bool { return m.closing || time.Now().Before(m.leaving[id]) }

// hasLeft reports whether the stack neither runs here nor may start here.
func (m *Manager) hasLeft(id app.ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sessions[id] == nil && m.keepsAway(id)
}

// declineOnceCopied turns an ask away, but not before another replica has the images to serve it with.
// From a disk that crawls they would come too late, and a boot is the quicker way.
func (m *Manager) declineOnceCopied(ctx context.Context, id app.ID) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() {
		defer giveUp()
		for wait.For(ctx, crawlingCopyPatience) && !m.Pace.Crawls() {
		}
	}()
	return declined(errors.Join(errLeaving, m.awaitUpkeep(ctx, id), m.awaitSuccessor(ctx, id)))
}

func (m *Manager) beginHandOver(id app.ID) (end func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	over := make(chan struct{})
	m.handOvers[id] = over
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if close(over); m.handOvers[id] == over {
			delete(m.handOvers, id)
		}
	}
}

// awaitSuccessor waits for a hand-over's copy, unless some replica would wake the stack from images
// already. The standby may be away, or leaving too. Only the owner asks, so no two ask each other.
func (m *Manager) awaitSuccessor(ctx context.Context, id app.ID) error {
	m.mu.Lock()
	over := m.handOvers[id]
	m.mu.Unlock()
	if over == nil {
		return nil
	}
	state, _ := m.Peek(id)
	if state.Owner != m.self || !m.hasImages(id, state) {
		return nil
	}
	lookup := relay{Ask: Ask{ID: id}, Epoch: state.Epoch, Revision: state.Revision, Above: anyNode}
	if _, err := m.relayToAny(ctx, m.otherReplicas(id), lookup); !passedOver(err) {
		return err
	}
	return wait.On(ctx, over)
}
