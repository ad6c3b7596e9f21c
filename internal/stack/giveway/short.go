package giveway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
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
	// spentLooks outlast the dip of a save that did not fit.
	spentLooks = 4
)

var errKeysDoNotFit = errors.New("its cache's keys do not fit on the disk")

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
			m.leaveIfShort(ctx, id, m.passOn)
		}
	}
}

// handOver moves a stack with its memory. One whose images do not fit stays for as long as it can write, and only then stops cleanly.
func (m *Mover) handOver(ctx context.Context, id app.ID, to peer.ID) error {
	err := m.tryHandOver(ctx, id, to, false, m.stacks.HasRoomAgain)
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	m.logger.Warn("stack stays on a short disk while it can write there", "stack", id, "error", err)
	for looks := 0; wait.For(ctx, diskLook) && m.stacks.Active(id) && !m.stacks.HasRoomAgain(id); {
		if looks++; !m.stacks.IsOutOfRoom(id) {
			looks = 0
		} else if looks >= spentLooks {
			if to := m.stacks.RoomierHome(ctx, id); to != 0 {
				return m.stopAndHandOver(ctx, id, to)
			}
		}
	}
	return err
}

func (m *Mover) stopAndHandOver(ctx context.Context, id app.ID, to peer.ID) error {
	canWrite := func(id app.ID) bool { return m.stacks.Active(id) && !m.stacks.IsOutOfRoom(id) }
	err := m.tryHandOver(ctx, id, to, true, canWrite)
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w: %w", errKeysDoNotFit, err)
	}
	return err
}

// tryHandOver is called off if it becomes needless while the stack's requests and commands have their grace.
func (m *Mover) tryHandOver(ctx context.Context, id app.ID, to peer.ID, stop bool, isNeedless func(app.ID) bool) error {
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	leaving, callOff := context.WithCancelCause(ctx)
	defer callOff(nil)
	go func() {
		for wait.For(leaving, diskLook) {
			if isNeedless(id) {
				callOff(stack.ErrSleepCancelled)
			}
		}
	}()
	wasAskedFor := !m.stacks.Part(id, app.Web).Asked.IsZero()
	err := m.stacks.HandOverFromShortDisk(leaving, id, to, stop)
	if err != nil && leaving.Err() != nil {
		err = context.Cause(leaving)
	}
	if wasAskedFor && (err == nil || stop) { // a stop that fails has ended them too
		m.wakeWorkers(ctx, id)
	}
	return err
}

func (m *Mover) passOn(ctx context.Context, id app.ID, to peer.ID) error {
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	return m.stacks.PassTo(ctx, id, to)
}

func (m *Mover) leaveIfShort(ctx context.Context, id app.ID, move func(context.Context, app.ID, peer.ID) error) {
	to := m.stacks.RoomierHome(ctx, id)
	if to == 0 {
		return
	}
	if _, lately := m.leftShort.LoadOrStore(id, nil); lately {
		return
	}
	rest := leaveMemory
	err := move(ctx, id, to)
	switch state, _ := m.stacks.Peek(id); {
	case err == nil || state.Owner != 0 && state.Owner != m.stacks.Peers.Self(): // a wake on the standby ends the copy
		m.logger.Info("stack left a short disk", "stack", id, "to", to)
	case ctx.Err() != nil || errors.Is(err, stack.ErrSleepCancelled):
		rest = 0
	default:
		if !errors.Is(err, errKeysDoNotFit) { // each such try boots the app
			rest = moveTimeout
		}
		m.logger.Warn("stack did not leave a short disk", "stack", id, "error", err)
	}
	time.AfterFunc(rest, func() { m.leftShort.Delete(id) })
}
