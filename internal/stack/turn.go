package stack

import (
	"context"
	"runtime"
	"sync"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/stack/life"
	"tidewell/internal/wait"
)

const (
	// Stacks with up to leavingBytes in all are drafted at once. More would share the disk with the last copies, for which requests are held.
	// See journal/design/what-a-roll-waits-for.md.
	leavingBytes = 3 << 29
	// Small ones are bound by the processors instead. They need little of their time, and so wait longer for a turn.
	leavingPerCore, leastLeaving, mostLeaving, smallStackBytes = 2, 4, 32, leavingBytes / 8
	// A turn is not kept for slow requests beyond turnForDoor, nor for a slow standby beyond turnForCopy.
	turnForDoor, turnForCopy = time.Second, 2 * time.Second
	// A turn waits up to turnForQueue for the next home's wakes to queue for less than shortQueue.
	turnForQueue, shortQueue = 2 * time.Second, 200 * time.Millisecond
)

const wakeQueueCall = "stack.wake-queue"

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

// awaitRoomToWake keeps the door open while the next home is behind with its wakes. Stacks that left faster than they wake there would be refused.
func (s *session) awaitRoomToWake(ctx context.Context, patience time.Duration) {
	m := s.manager
	homes := m.Keeper.DraftTakers(s.ID, s.State(), func(peer.ID) bool { return true })
	if len(homes) == 0 || !s.view().Leaves {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, min(patience, turnForQueue))
	defer cancel()
	for ok := patience > 0; ok; ok = wait.For(ctx, compareEvery) {
		if queue, err := peer.Call[time.Duration](ctx, m.Peers, homes[0], wakeQueueCall, struct{}{}); err != nil || queue < shortQueue {
			return
		}
	}
}

func (m *Manager) serveWakeQueue(context.Context, peer.ID, struct{}) (time.Duration, error) {
	return m.Pace.WakeQueue(), nil
}
