package stack

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack/home"
	"tidewell/internal/stack/life"
	"tidewell/internal/store/room"
)

// ShortHere lists the stacks that run on this node, and are worth a hand-over: its disk is half way from short to refusing their writes.
func (m *Manager) ShortHere() []app.ID {
	free := m.ownDiskFree()
	if !room.MayBeShort(free) {
		return nil
	}
	m.mu.Lock()
	ids := slices.Collect(maps.Keys(m.residents))
	m.mu.Unlock()
	return slices.DeleteFunc(ids, func(id app.ID) bool {
		if !m.Active(id) {
			return true
		}
		state, err := m.Peek(id)
		return err != nil || !room.IsShort(state.HeldBytes()/2, free)
	})
}

// HasRoomAgain reports whether a stack still runs on this node, whose disk is not short for it.
func (m *Manager) HasRoomAgain(id app.ID) bool {
	state, err := m.Peek(id)
	return err == nil && state.Open && !room.IsShort(state.HeldBytes(), m.ownDiskFree())
}

// IsOutOfRoom reports whether this node's disk refuses the stack's writes, or is about to.
func (m *Manager) IsOutOfRoom(id app.ID) bool {
	state, err := m.Peek(id)
	return err == nil && room.IsSpent(state.HeldBytes(), m.ownDiskFree())
}

// IsAllButFull reports whether this node's disk is about to count as failed.
func (m *Manager) IsAllButFull() bool { return room.IsAllButFull(m.ownDiskFree()) }

// HasRefusedWrite reports whether a stack that runs here has had a write refused for lack of disk since then.
func (m *Manager) HasRefusedWrite(id app.ID, since time.Time) bool {
	s := m.session(id)
	return s != nil && s.HasRefusedWrite(since)
}

// HandOverFromShortDisk is GiveWay, but fails with ENOSPC at the first save that does not fit. Unless stop is nil the parts end cleanly, so only the cache's keys must fit.
func (m *Manager) HandOverFromShortDisk(ctx context.Context, id app.ID, to peer.ID, stop *host.RoomStop) error {
	if s := m.session(id); s != nil && stop != nil {
		handedOver := make(chan struct{})
		defer close(handedOver)
		stop = &host.RoomStop{MayLeaveKeys: stop.MayLeaveKeys, HandedOver: handedOver}
		defer func() {
			if lost := s.LostKeys(); lost != nil {
				m.Logger.Warn("stack leaves a short disk without its cache's keys", "stack", id, "error", lost)
			}
		}()
	}
	return m.giveWay(ctx, id, to, life.Order{Force: life.Insist, Stop: stop != nil, ForRoom: stop, UnlessFull: true})
}

// RoomierHome returns a replica with room, if this node is the stack's home, is short and is outvoted. Else it returns zero.
// A disk that has failed could take no image, so it is not left this way.
func (m *Manager) RoomierHome(ctx context.Context, id app.ID) peer.ID {
	state, err := m.Peek(id)
	free := m.ownDiskFree()
	if err != nil || state.Owner != m.self || state.Destroyed || state.Open && !m.Active(id) ||
		!room.IsShort(state.HeldBytes(), free) || !m.IsOutvoted(id, m.self) {
		return 0
	}
	roomy := slices.DeleteFunc(m.otherReplicas(id), func(node peer.ID) bool {
		return room.IsShort(state.HeldBytes(), m.freeIfUp(node)) || m.lacksPostgres(id, node)
	})
	if len(roomy) == 0 || !m.othersKeepUp(ctx, id) {
		return 0
	}
	standby := m.Keeper.StandbyOf(id, state.State)
	fitness := func(node peer.ID) int {
		if node == standby {
			return 2
		} else if m.Platform != nil && m.Platform(node).CanRun(m.Platform(m.self)) {
			return 1
		}
		return 0
	}
	return slices.MaxFunc(roomy, func(a, b peer.ID) int { return fitness(a) - fitness(b) })
}

// othersKeepUp asks the other replicas themselves, since one that has just died is still listed as up.
func (m *Manager) othersKeepUp(ctx context.Context, id app.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, home.PatienceAsleep)
	defer cancel()
	return len(m.Groups.Lagging(directory.GroupID(id))) == 0 && !slices.ContainsFunc(m.otherReplicas(id), func(node peer.ID) bool {
		_, err := peer.Call[uint64](ctx, m.Peers, node, knownRevisionCall, id)
		return err != nil
	})
}
