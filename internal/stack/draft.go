package stack

import (
	"context"
	"sync/atomic"
	"time"

	"tidewell/internal/cluster/peer"
	"tidewell/internal/failpoint"
	"tidewell/internal/host"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/store/room"
)

// A stack that must leave has its memory stored and sent while it serves, in rounds that each take what has
// changed during the last. Requests are held only for the rest. See journal/design/moving-while-it-runs.md.
const (
	// A round that finds less than smallRoundBytes leaves too little for another, unless it is the first and has taken over quickRound.
	smallRoundBytes, quickRound = 8 << 20, 200 * time.Millisecond
	// A rest of up to smallRestBytes is copied beside the tear-down, and gets copyPatience beyond that.
	smallRestBytes, copyPatience = 64 << 20, 500 * time.Millisecond
	mostRounds                   = 8
	// Stacks with up to leavingBytes in all are drafted at once. More would share the disk with the last copies, for which requests are held.
	leavingBytes = 3 << 29
)

// draft fails only by leaving more to the save. Its drafts last until ctx ends.
func (s *session) draft(ctx context.Context, d life.Draft) {
	m, instance := s.manager, s.Running()
	if instance == nil || !hasRoomForDrafts(instance, m.ownDiskFree()) {
		return
	}
	s.drafting.Store(true)
	defer s.drafting.Store(false)
	s.draftAt.Store(0)
	context.AfterFunc(ctx, instance.DropDrafts)
	takers := s.draftTakers(instance)
	defer func() {
		if len(takers) > 0 {
			m.Keeper.Prefer(s.ID, takers[0])
		}
	}()
	// What the first round writes is needed in any case. All else must leave time for a standby that proves too slow.
	needed, cancel := context.WithTimeout(ctx, d.Within)
	defer cancel()
	optional, cancel := context.WithTimeout(ctx, d.Within/2)
	defer cancel()
	s.awaitTurnToLeave(ctx, instance.ResidentBytes(), d.Within/4)
	for round, lastBytes, writing := 1, int64(0), needed; round <= mostRounds && writing.Err() == nil; round, writing = round+1, optional {
		var refused atomic.Bool
		began := time.Now()
		bytes, err := instance.Draft(writing, func(drafted host.Drafted) {
			if len(takers) > 0 && m.Standby.PushDraft(optional, s.ID, drafted, takers[0]) != nil {
				refused.Store(true)
			}
		})
		m.Logger.Debug("stack was drafted", "stack", s.ID, "round", round, "bytes", bytes, "took", time.Since(began), "error", err)
		failpoint.HitFor(s.ID.Name(), "draft.sent")
		switch {
		case err != nil:
			if writing.Err() == nil {
				m.Logger.Warn("stack could not be saved while it ran", "stack", s.ID, "error", err)
				instance.DropDrafts() // the disk may be full
			}
			return
		case refused.Load():
			takers, lastBytes = takers[1:], 0
		case isWorthARound(lastBytes, bytes, time.Since(began)):
			lastBytes = max(bytes, smallRoundBytes)
		default:
			if len(takers) > 0 && bytes < smallRestBytes {
				s.draftAt.Store(uint64(takers[0]))
			}
			return
		}
	}
}

// awaitTurnToLeave goes on without one after patience. The turn ends with the attempt, or after the tear-down and its copy.
func (s *session) awaitTurnToLeave(attempt context.Context, bytes int64, patience time.Duration) {
	waiting, cancel := context.WithTimeout(attempt, patience)
	defer cancel()
	turns, bytes := s.manager.leaving, min(bytes, leavingBytes)
	if s.hasTurn.Load() || turns.Acquire(waiting, bytes) != nil {
		return
	}
	s.hasTurn.Store(true)
	context.AfterFunc(attempt, func() {
		if s.Context().Err() != nil {
			<-s.done
		}
		s.hasTurn.Store(false)
		turns.Release(bytes)
	})
}

// copyBesideTearDown sends the sealed images after their drafts, and then the held requests. What end cuts short is left to the Keeper,
// as is the copy of a stack that stays: its held requests wait for the tear-down, and need none.
func (s *session) copyBesideTearDown(state ledger.State) (end func()) {
	m, to := s.manager, peer.ID(s.draftAt.Load())
	if view := s.view(); to == 0 || !view.Evicting || !view.Leaves || !m.Keeper.HasImages(s.ID, state) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(m.ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if m.Keeper.CopyTo(ctx, s.ID, state, to) == nil {
			failpoint.HitFor(s.ID.Name(), "draft.completed")
			s.resident.tell(life.Relieved{Epoch: s.number})
		}
	}()
	return func() {
		defer cancel()
		defer time.AfterFunc(copyPatience, cancel).Stop()
		<-done
	}
}

// hasRoomForDrafts allows for two rounds and a save that each store everything.
func hasRoomForDrafts(instance Instance, freeBytes int64) bool {
	return !room.MayBeShort(freeBytes - 3*instance.ResidentBytes())
}

// draftTakers lists the replicas that could be sent the drafts, the best first.
func (s *session) draftTakers(instance Instance) []peer.ID {
	m := s.manager
	return m.Keeper.DraftTakers(s.ID, s.State(), func(node peer.ID) bool { return hasRoomForDrafts(instance, m.freeIfUp(node)) })
}

// isWorthARound follows one. lastBytes is 0 if that was the first for its standby. A program that keeps up with the rounds gets no more.
func isWorthARound(lastBytes, bytes int64, took time.Duration) bool {
	if lastBytes == 0 {
		return took > quickRound
	}
	return bytes >= smallRoundBytes && bytes < lastBytes*3/4
}
