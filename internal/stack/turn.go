package stack

import (
	"context"
	"runtime"
	"sync"
	"time"

	"tidewell/internal/stack/life"
)

const (
	// Stacks with up to leavingBytes in all are drafted at once. More would share the disk with the last copies, for which requests are held.
	// See journal/design/what-a-roll-waits-for.md.
	leavingBytes = 3 << 29
	// Small ones are bound by the processors instead. They need little of their time, and so wait longer for a turn.
	leavingPerCore, leastLeaving, mostLeaving, smallStackBytes = 2, 4, 32, leavingBytes / 8
	// A turn is not kept for slow requests beyond turnForDoor, nor for a slow standby beyond turnForCopy.
	turnForDoor, turnForCopy = time.Second, 2 * time.Second
)

func leavingAtOnce() int64 {
	return int64(min(max(leavingPerCore*runtime.NumCPU(), leastLeaving), mostLeaving))
}

func patienceForTurn(bytes int64, within time.Duration) time.Duration {
	if bytes <= smallStackBytes {
		return within * 3 / 4
	}
	return within / 4
}

// awaitTurnToLeave keeps the door open until few others are leaving, so that requests wait for their own stack's save alone.
// It goes on without a turn after patience. The turn ends with the attempt, or after the tear-down and the copy.
func (s *session) awaitTurnToLeave(attempt context.Context, bytes int64, patience time.Duration) (drafted func()) {
	m := s.manager
	waiting, cancel := context.WithTimeout(attempt, patience)
	defer cancel()
	bytes = min(max(bytes, leavingBytes/leavingAtOnce()), leavingBytes)
	if s.hasTurn.Load() || m.leaving.Acquire(waiting, bytes) != nil {
		return func() {}
	}
	s.hasTurn.Store(true)
	release := sync.OnceFunc(func() {
		s.hasTurn.Store(false)
		m.leaving.Release(bytes)
	})
	context.AfterFunc(attempt, func() {
		defer release()
		if s.Context().Err() != nil {
			<-s.done
			copying, cancel := context.WithTimeout(m.ctx, turnForCopy)
			defer cancel()
			_ = m.Keeper.AwaitCopy(copying, s.ID)
		}
	})
	return func() {
		time.AfterFunc(turnForDoor, func() {
			if s.view().Phase == life.Vacating {
				release()
			}
		})
	}
}
