package stack

import (
	"context"
	"sync/atomic"
	"time"

	"tidewell/internal/failpoint"
	"tidewell/internal/host"
	"tidewell/internal/peer"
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
)

// draft fails only by leaving more to the save. Its drafts last until ctx ends.
func (s *session) draft(ctx context.Context, d life.Draft) {
	m, instance, end := s.manager, s.Running(), time.Now().Add(d.Within)
	if d.To != 0 {
		m.Keeper.Prefer(s.ID, d.To)
	}
	if instance == nil {
		return
	}
	resident := instance.ResidentBytes()
	defer s.awaitTurnToLeave(ctx, resident, patienceForTurn(resident, d.Within))()
	s.awaitRoomToWake(ctx, time.Until(end)-d.Within/2) // the other half is for those who still wait
	if !hasRoomForDrafts(instance, m.ownDiskFree()) {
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
	// All that a draft stores may change again, so the save and its copy must still fit when it has ended.
	start, left := time.Now(), time.Until(end)
	optional, cancel := context.WithTimeout(ctx, left/2)
	defer cancel()
	first, cancel := context.WithTimeout(ctx, left)
	defer cancel()
	if d.IsLastChance {
		first, cancel = unlessLate(optional, start.Add(left/3))
		defer cancel()
	}
	push := func(drafted host.Drafted, to peer.ID) error {
		if !d.IsLastChance {
			return m.Standby.PushDraft(optional, s.ID, drafted, to)
		}
		sending, cancel := unlessLate(optional, start.Add(left/2)) // a copy that is cut is lost
		defer cancel()
		return m.Standby.PushDraft(sending, s.ID, drafted, to)
	}
	for round, lastBytes, writing := 1, int64(0), first; round <= mostRounds && writing.Err() == nil; round, writing = round+1, optional {
		var refused atomic.Bool
		began := time.Now()
		bytes, err := instance.Draft(writing, func(drafted host.Drafted) {
			if len(takers) > 0 && push(drafted, takers[0]) != nil {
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
