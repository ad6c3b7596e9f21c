// Package giveway moves a stack away from a node that cannot serve it well: one whose disk is short,
// or whose Redis refuses its append-only file, since another may have a later Redis.
package giveway

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/home"
	"tidewell/internal/stack/verb"
	"tidewell/internal/wait"
)

const (
	wouldTryCall = "stack.would-try-cache"
	lookEvery    = 2 * time.Second
	moveTimeout  = time.Minute
	// refusalMemory is how long a node takes no stack whose file it has refused, so that a damaged one comes to rest.
	refusalMemory = 10 * time.Minute
)

// Mover is one node's part.
type Mover struct {
	stacks    *stack.Manager
	logger    *slog.Logger
	refused   sync.Map // app.ID to the time of its last refusal here
	moving    sync.Map // has the app.ID of each Refused that is at work
	leftShort rests
}

// New begins to answer the other nodes.
func New(stacks *stack.Manager, logger *slog.Logger) *Mover {
	m := &Mover{stacks: stacks, logger: logger}
	peer.Handle(stacks.Peers, wouldTryCall, func(_ context.Context, _ peer.ID, id app.ID) (bool, error) {
		at, refused := m.refused.Load(id)
		return stacks.TakesCopies(id) && (!refused || time.Since(at.(time.Time)) > refusalMemory), nil
	})
	return m
}

// Refused follows a boot that has failed over the file. It returns once the stack has left, sleeps, or has its cache.
func (m *Mover) Refused(ctx context.Context, id app.ID) {
	m.refused.Store(id, time.Now())
	if _, isMoving := m.moving.LoadOrStore(id, nil); isMoving {
		return
	}
	defer m.moving.Delete(id)
	for wait.For(ctx, lookEvery) && m.stacks.Part(id, app.Cache).Failure != "" {
		to := m.findUntried(ctx, id)
		if to == 0 {
			continue // one may come back
		}
		if err := m.move(ctx, id, to); err != nil {
			m.logger.Warn("stack did not leave a node whose Redis refuses its file", "stack", id, "error", err)
		}
	}
}

func (m *Mover) findUntried(ctx context.Context, id app.ID) peer.ID {
	others := slices.DeleteFunc(m.stacks.Replicas(id), func(node peer.ID) bool { return node == m.stacks.Peers.Self() })
	return peer.FirstToAgree(ctx, others, home.PatienceAsleep, func(ctx context.Context, node peer.ID) bool {
		would, _ := peer.Call[bool](ctx, m.stacks.Peers, node, wouldTryCall, id)
		return would
	})
}

func (m *Mover) move(ctx context.Context, id app.ID, to peer.ID) error {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	wasAskedFor := !m.stacks.Part(id, app.Web).Asked.IsZero()
	if err := verb.Move(ctx, m.stacks, id, to); errors.Is(err, stack.ErrSleepCancelled) {
		return m.stacks.GiveWay(ctx, id, to) // its requests leave no gap for a move, and start it there themselves
	} else if err != nil || !wasAskedFor {
		return err
	}
	m.wakeWorkers(ctx, id)
	return nil
}

// wakeWorkers follows a move. A failure is the new home's.
func (m *Mover) wakeWorkers(ctx context.Context, id app.ID) {
	_, _ = m.stacks.Locate(ctx, stack.Ask{ID: id, Wake: app.Web, Cause: string(stack.ToMove)})
}
