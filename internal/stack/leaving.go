package stack

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/engine/image"
	"tidewell/internal/failpoint"
	"tidewell/internal/stack/home"
	"tidewell/internal/wait"
)

const (
	// leaveWithin is how long a stack that was handed over stays away after its drain, should its replica not go after all.
	leaveWithin = 2 * time.Minute
	// stayAwayTime is how long the next request has to find another home for one that was given up.
	stayAwayTime = 30 * time.Second
)

// handOver keeps a stack from starting here while this node's replica is being dropped.
type handOver struct {
	until        time.Time // zero while the drain lasts; guarded by Manager.mu
	membersIndex uint64
	// copying lasts until the copy to the successor has ended, or is no longer worth waiting for.
	copying context.Context
	endWait context.CancelFunc
}

// stands needs Manager.mu.
func (h *handOver) stands() bool {
	return (h.until.IsZero() || time.Now().Before(h.until)) && !failpoint.Removed(failpoint.Away)
}

// ErrInUse means that a stack was not handed over because it is awake here.
var ErrInUse = errors.New("the stack is awake on this node")

var errTakenBack = errors.New("the replicas have changed meanwhile, and the stack may run here again")

// HandOver prepares for the loss of this node's replica, from among the members of that index: it puts
// the stack to sleep if it is awake here, and copies the images that are here to the given node.
// The stack then stays away until ctx ends, and for leaveWithin more. If it fails, the stack may run here again.
func (m *Manager) HandOver(ctx context.Context, id app.ID, to peer.ID, membersIndex uint64) error {
	return m.handOver(ctx, id, to, membersIndex, true)
}

// HandOverIfAsleep is HandOver for a move that can wait. It ends nothing, and fails with ErrInUse.
// The stack may wake here until the images are copied, so no request is held for that.
func (m *Manager) HandOverIfAsleep(ctx context.Context, id app.ID, to peer.ID, membersIndex uint64) error {
	if m.Active(id) {
		return ErrInUse
	}
	if err := cmp.Or(m.Keeper.AwaitUpkeep(ctx, id), m.passImagesOn(ctx, id, to)); err != nil && !m.Active(id) {
		return err
	}
	return m.handOver(ctx, id, to, membersIndex, false)
}

func (m *Manager) handOver(ctx context.Context, id app.ID, to peer.ID, membersIndex uint64, evicts bool) error {
	h := &handOver{membersIndex: membersIndex}
	h.copying, h.endWait = context.WithCancel(context.Background())
	defer h.endWait()
	inUse := false
	m.note(id, func(n *notes) {
		if inUse = !evicts && m.sessions[id] != nil; !inUse {
			n.handOver = h
		}
	})
	if inUse {
		return ErrInUse
	}
	err := m.evict(ctx, id)
	if err == nil {
		err = m.passImagesOn(ctx, id, to)
	}
	m.note(id, func(n *notes) {
		if n.handOver != h {
			err = cmp.Or(err, errTakenBack)
		} else if err != nil {
			n.handOver = nil
		}
	})
	if err == nil {
		context.AfterFunc(ctx, func() { m.note(id, func(*notes) { h.until = time.Now().Add(leaveWithin) }) })
	}
	return err
}

func (m *Manager) passImagesOn(ctx context.Context, id app.ID, to peer.ID) error {
	state, err := m.Peek(id)
	if err != nil || !m.Keeper.HasImages(id, state.State) {
		return err
	}
	err = m.Keeper.Push(ctx, id, state.State, to)
	if errors.Is(err, image.ErrUnusable) { // and no other copy has mended it, so staying would keep nothing
		m.Logger.Warn("a damaged image was not handed over", "stack", id, "error", err)
		return nil
	}
	return err
}

// TakesCopies reports whether the stack's images would be of use here: it does not run here, and may.
func (m *Manager) TakesCopies(id app.ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sessions[id] == nil && !m.keepsAway(id)
}

// Tend follows a change of the stack's replicas: this node may be back among them, and the standby gone.
func (m *Manager) Tend(ctx context.Context, id app.ID) {
	m.noteReturn(id)
	m.Keeper.Tend(ctx, id)
}

// noteReturn ends a hand-over if this node votes among later members. It may have been
// taken back before it could remove its replica.
func (m *Manager) noteReturn(id app.ID) {
	members, _ := m.Groups.Members(directory.GroupID(id))
	m.note(id, func(n *notes) {
		if n.handOver != nil && members.Index > n.handOver.membersIndex && slices.Contains(members.Voters, m.self) {
			n.handOver = nil
		}
	})
}

// giveUp ends the session, and keeps the stack away until this replica has stored another home's epoch.
func (s *session) giveUp(cause error) {
	m := s.manager
	m.note(s.id, func(n *notes) {
		if s.ctx.Err() != nil {
			return
		}
		n.givenUp = true
		s.end(cause)
		m.background.Go(func() {
			m.awaitEpochAfter(s.id, s.tenure.Epoch())
			m.note(s.id, func(n *notes) { n.givenUp = false })
		})
	})
}

func (m *Manager) awaitEpochAfter(id app.ID, epoch uint64) {
	ctx, cancel := context.WithTimeout(m.ctx, stayAwayTime)
	defer cancel()
	for wait.For(ctx, probeAfter) {
		if state, err := m.Peek(id); err == nil && state.Epoch > epoch {
			return
		}
	}
}

// keepsAway needs mu.
func (m *Manager) keepsAway(id app.ID) bool {
	n := m.notes[id]
	return m.closing || n.givenUp || n.handOver != nil && n.handOver.stands()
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
	h := m.notesOn(id).handOver
	defer m.onceOutpaced(ctx, home.Sealing, asked, m.otherReplicas(id), func() {
		if giveUp(); h != nil {
			h.endWait() // the same ask may come by again
		}
	})()
	return declined(errors.Join(errLeaving, m.Keeper.AwaitCopy(ctx, id), m.awaitSuccessor(ctx, id, h)))
}

// awaitSuccessor waits for a hand-over's copy, unless some replica would wake the stack from images
// already. The other holder, be that the standby or the home, may be away, or leaving too.
func (m *Manager) awaitSuccessor(ctx context.Context, id app.ID, h *handOver) error {
	if h == nil || h.copying.Err() != nil {
		return nil
	}
	state, _ := m.Peek(id)
	if !m.Keeper.HasImages(id, state.State) {
		return nil
	}
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		if m.Keeper.FindHolder(waiting, id, state.State) != 0 {
			stop()
		}
	}()
	_ = wait.On(waiting, h.copying.Done())
	return ctx.Err()
}
