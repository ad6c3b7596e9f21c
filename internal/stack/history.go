package stack

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

const historyLook = 10 * time.Minute

// StackID names the stack that is visited.
func (v Visit) StackID() app.ID { return v.user.ID }

// Mark proposes a point.
func (v Visit) Mark(ctx context.Context, cause app.Cause, label string) (epoch.PendingPoint, error) {
	return v.user.Mark(ctx, cause, label)
}

// RenewPoint is that of the visit's epoch.
func (v Visit) RenewPoint(ctx context.Context, earlier ledger.Point) (epoch.PendingPoint, error) {
	return v.user.RenewPoint(ctx, earlier)
}

// PlanRewind is that of the visit's epoch.
func (v Visit) PlanRewind(plan epoch.Rewind) (withdraw func() bool, _ error) {
	return v.user.PlanRewind(plan)
}

func (t ties) ArchiveBases() ([]uint64, bool) {
	if t.s.manager.ArchiveBases == nil {
		return nil, false
	}
	return t.s.manager.ArchiveBases(t.s.ID)
}

// trimHistoriesForever does for the stacks that sleep here what each seal does. It runs no part.
func (m *Manager) trimHistoriesForever() {
	for wait.For(m.ctx, m.ChoreGap(historyLook)) {
		for _, id := range m.Held() {
			state, err := m.Peek(id)
			if err != nil || state.Open || state.Owner != m.self {
				continue
			}
			if !state.HistoryIsOverdue(time.Now()) && !state.History.MayExceed(m.HistoryRoom(id, state.State)) {
				continue
			}
			if err := m.sealAgain(id); err != nil && m.ctx.Err() == nil {
				m.Logger.Warn("old points were not dropped", "stack", id, "error", err)
			}
		}
	}
}

func (m *Manager) sealAgain(id app.ID) error {
	ctx, cancel := context.WithTimeout(m.ctx, time.Minute)
	defer cancel()
	v, err := m.Visit(ctx, id, ToKeepHistory)
	if err == nil {
		v.LeaveAsFound(ctx)
	}
	return err
}

// LeaveAsFound is Leave, and seals the stack again if nothing of it runs. If that fails, it sleeps when it is idle.
func (v Visit) LeaveAsFound(ctx context.Context) {
	if v.Leave(); v.user.Running() == nil && !v.InUse() {
		_ = v.Sleep(ctx, Order{})
	}
}
