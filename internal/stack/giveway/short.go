package giveway

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/stack"
	"tidewell/internal/wait"
)

const (
	diskLook = time.Second
	// sleepersLook is the time between looks at the stacks that sleep here, each of which is a read.
	sleepersLook = 30 * time.Second
	// A stack's images go with it, and may make its next home short. So it leaves a node once in leaveMemory.
	leaveMemory = 10 * time.Minute
	// handOverTimeout only frees a move that is stuck. It allows for large images.
	handOverTimeout = 10 * time.Minute
)

// LeaveShortDisk makes another replica the home of each stack for which this disk alone is short, until ctx ends.
// isShort reports whether that can be so for any.
func (m *Mover) LeaveShortDisk(ctx context.Context, isShort func() bool) {
	go func() {
		for wait.For(ctx, m.stacks.ChoreGap(sleepersLook)) {
			if isShort() {
				m.moveSleepers(ctx)
			}
		}
	}()
	for before := []app.ID(nil); wait.For(ctx, diskLook); {
		now := m.stacks.ShortHere()
		for _, id := range now {
			if slices.Contains(before, id) { // a save or a copy that did not fit gives its room back at once
				go m.leaveIfShort(ctx, id, m.handOver)
			}
		}
		before = now
	}
}

func (m *Mover) moveSleepers(ctx context.Context) {
	for _, id := range m.stacks.Held() {
		if !m.stacks.Active(id) && ctx.Err() == nil {
			m.leaveIfShort(ctx, id, m.stacks.PassTo)
		}
	}
}

// handOver is called off if room returns while the stack's requests and commands have their grace.
func (m *Mover) handOver(ctx context.Context, id app.ID, to peer.ID) error {
	leaving, callOff := context.WithCancelCause(ctx)
	defer callOff(nil)
	go func() {
		for wait.For(leaving, diskLook) {
			if m.stacks.HasRoomAgain(id) {
				callOff(stack.ErrSleepCancelled)
			}
		}
	}()
	wasAskedFor := !m.stacks.Part(id, app.Web).Asked.IsZero()
	err := m.stacks.HandOverFromShortDisk(leaving, id, to)
	if err != nil && leaving.Err() != nil {
		return context.Cause(leaving)
	} else if err == nil && wasAskedFor {
		m.wakeWorkers(ctx, id)
	}
	return err
}

func (m *Mover) leaveIfShort(ctx context.Context, id app.ID, move func(context.Context, app.ID, peer.ID) error) {
	to := m.stacks.RoomierHome(ctx, id)
	if to == 0 {
		return
	}
	if _, lately := m.leftShort.LoadOrStore(id, nil); lately {
		return
	}
	moving, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	rest := leaveMemory
	err := move(moving, id, to)
	switch state, _ := m.stacks.Peek(id); {
	case err == nil || state.Owner != 0 && state.Owner != m.stacks.Peers.Self(): // a wake on the standby ends the copy
		m.logger.Info("stack left a short disk", "stack", id, "to", to)
	case ctx.Err() != nil || errors.Is(err, stack.ErrSleepCancelled):
		rest = 0
	default:
		rest = moveTimeout
		m.logger.Warn("stack did not leave a short disk", "stack", id, "error", err)
	}
	time.AfterFunc(rest, func() { m.leftShort.Delete(id) })
}
