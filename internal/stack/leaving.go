package stack

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/wait"
)

const (
	// leaveWithin is how long a stack that was handed over stays away, should its replica not go after all.
	leaveWithin = 2 * time.Minute
	// outpacedPatience is how long a request waits for a slow disk to save and copy the stack. Then a boot is the quicker way.
	outpacedPatience = 2 * time.Second
)

// handOver keeps a stack from starting here while this node's replica is being dropped.
type handOver struct {
	began        time.Time
	membersIndex uint64
	copied       chan struct{} // closed when the copy to the successor has ended
}

// HandOver prepares for the loss of this node's replica, from among the members of that index: it puts
// the stack to sleep if it is awake here, and copies the images that are here to the given node.
func (m *Manager) HandOver(ctx context.Context, id app.ID, to peer.ID, membersIndex uint64) error {
	h := &handOver{time.Now(), membersIndex, make(chan struct{})}
	defer close(h.copied)
	m.mu.Lock()
	m.handOvers[id] = h
	m.mu.Unlock()
	if err := m.evict(ctx, id); err != nil {
		return err
	}
	state, err := m.Peek(id)
	if err != nil || !m.hasImages(id, state) {
		return err
	}
	return m.Standby.Push(ctx, id, state.Sealed, to)
}

// noteReturn ends a hand-over if this node votes among later members. It may have been
// taken back before it could remove its replica.
func (m *Manager) noteReturn(id app.ID) {
	members, _ := m.Groups.Members(directory.GroupID(id))
	m.mu.Lock()
	defer m.mu.Unlock()
	if h := m.handOvers[id]; h != nil && members.Index > h.membersIndex && slices.Contains(members.Voters, m.self) {
		delete(m.handOvers, id)
	}
}

// keepsAway needs mu.
func (m *Manager) keepsAway(id app.ID) bool {
	h := m.handOvers[id]
	return m.closing || m.givenUp[id] || h != nil && time.Since(h.began) < leaveWithin
}

// hasLeft reports whether the stack neither runs here nor may start here.
func (m *Manager) hasLeft(id app.ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sessions[id] == nil && m.keepsAway(id)
}

// declineOnceCopied turns an ask away, but not before another replica has the images to serve it with.
func (m *Manager) declineOnceCopied(ctx context.Context, id app.ID, asked time.Time) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer m.Pace.Hurry(string(id))()
	defer m.onceOutpaced(ctx, asked.Add(outpacedPatience), m.otherReplicas(id), giveUp)()
	return declined(errors.Join(errLeaving, m.awaitStandbyCopy(ctx, id), m.awaitSuccessor(ctx, id)))
}

// awaitSuccessor waits for a hand-over's copy, unless some replica would wake the stack from images
// already. The standby may be away, or leaving too. Only the owner asks, so no two ask each other.
func (m *Manager) awaitSuccessor(ctx context.Context, id app.ID) error {
	m.mu.Lock()
	h := m.handOvers[id]
	m.mu.Unlock()
	if h == nil || wait.Closed(h.copied) {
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
	return wait.On(ctx, h.copied)
}
