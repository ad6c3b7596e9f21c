package giveway

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/wait"
)

const (
	diskLook = time.Second
	// sleepersLook is the time between looks at the stacks that sleep here, each of which is a read.
	sleepersLook = 30 * time.Second
	// A stack's images go with it, and may make its next home short. So it leaves a node once in leaveMemory, while it can write there.
	leaveMemory = 10 * time.Minute
	// handOverTimeout only frees a move that is stuck. It allows for large images.
	handOverTimeout = 10 * time.Minute
	// spentLooks outlast the dip of a save that did not fit.
	spentLooks = 4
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
			m.leaveIfShort(ctx, id, m.passOn)
		}
	}
}

// handOver moves a stack with its memory. One whose images do not fit stays for as long as it can write, and only then stops cleanly.
func (m *Mover) handOver(ctx context.Context, id app.ID, to peer.ID) error {
	err := m.tryHandOver(ctx, id, to, nil, m.stacks.HasRoomAgain)
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	m.logger.Warn("stack stays on a short disk while it can write there", "stack", id, "error", err)
	return m.stopOnceOutOfRoom(ctx, id, err)
}

// stopOnceOutOfRoom hands the stack over by a clean stop when its writes are about to be refused. If its cache's keys do not fit
// either, it stays with them until a write is refused or the disk is all but full. They then go through memory, where a failed copy would lose them.
// It returns stayErr if the stack need not go.
func (m *Mover) stopOnceOutOfRoom(ctx context.Context, id app.ID, stayErr error) error {
	canWrite := func(id app.ID) bool { return m.stacks.Active(id) && !m.stacks.IsOutOfRoom(id) }
	keysMayFit := true
	for looks, since := 0, time.Now(); wait.For(ctx, diskLook) && m.stacks.Active(id) && !m.stacks.HasRoomAgain(id); {
		if looks++; !m.stacks.IsOutOfRoom(id) {
			looks, since = 0, time.Now()
		}
		mustGo := m.stacks.HasRefusedWrite(id, since) || !keysMayFit && m.stacks.IsAllButFull()
		if looks < spentLooks || !keysMayFit && !mustGo {
			continue
		}
		to := m.stacks.RoomierHome(ctx, id)
		if to == 0 {
			continue
		}
		err := m.tryHandOver(ctx, id, to, &host.RoomStop{MayLeaveKeys: mustGo}, canWrite)
		if mustGo || !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		m.logger.Warn("stack stays on a short disk until a write is refused, since its cache's keys do not fit", "stack", id, "error", err)
		keysMayFit, looks, since = false, 0, time.Now()
	}
	return stayErr
}

// tryHandOver is called off if it becomes needless while the stack's requests and commands have their grace.
func (m *Mover) tryHandOver(ctx context.Context, id app.ID, to peer.ID, stop *host.RoomStop, isNeedless func(app.ID) bool) error {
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
	if wasAskedFor && (err == nil || stop != nil) { // a stop that fails has ended them too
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
	if !m.leftShort.begin(id, m.stacks.Active(id) && m.stacks.IsOutOfRoom(id)) {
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
		rest = moveTimeout
		m.logger.Warn("stack did not leave a short disk", "stack", id, "error", err)
	}
	m.leftShort.end(id, rest)
}
