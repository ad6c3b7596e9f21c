package stack

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
	"tidewell/internal/wait"
)

const (
	memoryCheckEvery = 500 * time.Millisecond
	// minIdleToReclaim spares a stack whose user is only between two clicks.
	minIdleToReclaim = time.Second
)

// upkeep is the background work that follows a seal.
type upkeep struct {
	cancel context.CancelFunc
	copied chan struct{} // closed when the copy has ended, well or not
	done   chan struct{}
}

// afterSeal drops the older images, and starts to copy and compact the new ones.
// The stack's session must not have ended yet, so that no wake is using the folder.
func (m *Manager) afterSeal(id app.ID, state ledger.State) {
	m.stopUpkeep(id)
	if err := m.Runner.Prune(id, state.Sealed); err != nil {
		m.Logger.Warn("old images could not be removed", "stack", id, "error", err)
	}
	if slices.ContainsFunc(app.Parts, state.HasImage) {
		m.note(id, func(n *notes) { n.upkeep, n.expected = m.startUpkeep(id, state), false })
	}
}

// Tend follows a change of the stack's replicas: this node may be back among them, and the standby gone.
// It also makes up for a copy that failed. If all is known to be well it sends nothing.
func (m *Manager) Tend(ctx context.Context, id app.ID) {
	m.noteReturn(id)
	if m.awaitUpkeep(ctx, id) != nil { // it may be copying to the replica that has gone
		return
	}
	state, _ := m.Peek(id)
	members, _ := m.Groups.Members(directory.GroupID(id))
	if !m.doubtsStandby(id, state, members) {
		return
	}
	if holder := m.findHolder(ctx, id, state); holder != 0 {
		m.noteStandby(id, standbyCopy{holder, state.Epoch, members.Index})
		return
	}
	now, _ := m.Peek(id)
	m.note(id, func(n *notes) {
		if now.Revision == state.Revision && !m.closing && m.sessions[id] == nil && n.upkeep == nil {
			n.upkeep = m.startUpkeep(id, state)
		}
	})
	_ = m.awaitUpkeep(ctx, id)
}

// doubtsStandby reports whether it is for this node to see that its images have a second copy.
func (m *Manager) doubtsStandby(id app.ID, state ledger.State, members group.Members) bool {
	if len(members.Learners)+len(members.Leaving) > 0 || len(members.Voters) > placement.Copies {
		return false // the end of the change tells who should have it
	}
	copied := m.notesOn(id).standby
	known := copied.epoch == state.Epoch && copied.membersIndex >= members.Index && m.canRun(copied.node, state)
	return m.AnswersFor(id, state) && !known && m.hasImages(id, state) && !m.hasLeft(id) && len(m.pushOrder(id, state)) > 0
}

// AnswersFor reports whether this node is to look after the images that it has. Once the
// replicas have changed every holder is, since the owner may be gone, or back without them.
func (m *Manager) AnswersFor(id app.ID, state ledger.State) bool {
	members, _ := m.Groups.Members(directory.GroupID(id))
	return state.Owner == m.self || members.Index > state.Revision && sleepsInImages(state)
}

// startUpkeep needs mu.
func (m *Manager) startUpkeep(id app.ID, state ledger.State) *upkeep {
	ctx, cancel := context.WithCancel(m.ctx)
	job := &upkeep{cancel, make(chan struct{}), make(chan struct{})}
	m.background.Go(func() {
		err := m.pushToStandby(ctx, id, state)
		if close(job.copied); !m.hasLeft(id) {
			err = errors.Join(err, m.Standby.Compact(ctx, id, state.Sealed))
		}
		if err != nil && ctx.Err() == nil {
			m.Logger.Warn("images were not copied or compacted", "stack", id, "error", err)
		}
		cancel()
		m.note(id, func(n *notes) { n.upkeep = nil })
		close(job.done)
	})
	return job
}

func (m *Manager) stopUpkeep(id app.ID) {
	if job := m.notesOn(id).upkeep; job != nil {
		job.cancel()
		<-job.done
	}
}

// Active reports whether the stack has a session on this node.
func (m *Manager) Active(id app.ID) bool { return m.session(id) != nil }

// Awake returns how many stacks have a session on this node.
func (m *Manager) Awake() int { return len(m.allSessions()) }

func (m *Manager) awaitStandbyCopy(ctx context.Context, id app.ID) error {
	if job := m.notesOn(id).upkeep; job != nil {
		return wait.On(ctx, job.copied)
	}
	return nil
}

func (m *Manager) awaitUpkeep(ctx context.Context, id app.ID) error {
	if job := m.notesOn(id).upkeep; job != nil {
		return wait.On(ctx, job.done)
	}
	return nil
}

// watchMemory puts the idlest stacks to sleep while memory is short. It runs only
// while some stack is awake.
func (m *Manager) watchMemory() {
	for wait.For(m.ctx, memoryCheckEvery) {
		for m.Pace.Shortfall() > 0 && m.reclaimIdlest() {
		}
		m.mu.Lock()
		m.watching = len(m.sessions) > 0
		watching := m.watching
		m.mu.Unlock()
		if !watching {
			return
		}
	}
}

func (m *Manager) reclaimIdlest() bool {
	var idlest *session
	longest := minIdleToReclaim
	for _, s := range m.allSessions() {
		if now := s.turnstile.read(); now.idleFor > longest && now.keptAwake == "" {
			idlest, longest = s, now.idleFor
		}
	}
	return idlest != nil && idlest.orderSleep(m.ctx, false) == nil
}
