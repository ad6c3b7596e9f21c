package stack

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/room"
	"tidewell/internal/store/volume"
	"tidewell/internal/wait"
)

const claimLook = 20 * time.Millisecond

// freeIfUp returns a node's room, or zero if it is down or that is not known.
func (m *Manager) freeIfUp(node peer.ID) int64 {
	if m.DiskFree == nil || m.IsDown != nil && m.IsDown(node) {
		return 0
	}
	return m.DiskFree(node)
}

// decidingDisks returns the working disks that the stack cannot do without.
func (m *Manager) decidingDisks(id app.ID) room.Disks {
	replicas := m.Replicas(id)
	working := room.Working(replicas, m.freeIfUp)
	deciding := working.Deciding(len(replicas))
	for node, free := range working {
		if m.LevelOf != nil && m.LevelOf(node) < format.Seven { // it cannot stay behind, so it would be filled
			deciding[node] = free
		}
	}
	return deciding
}

// diskFree returns the room that the stack's volumes go by.
func (m *Manager) diskFree(id app.ID) int64 { return m.decidingDisks(id).Least(volume.Unlimited) }

// ownDiskFree does not count a disk that has failed, which the stack leaves at its first failed write.
func (m *Manager) ownDiskFree() int64 {
	return room.Working([]peer.ID{m.self}, m.freeIfUp).Least(volume.Unlimited)
}

// othersDiskFree returns the least room among the other replicas, any of which a hand-over may need.
func (m *Manager) othersDiskFree(id app.ID) int64 {
	return room.Working(m.otherReplicas(id), m.freeIfUp).Least(volume.Unlimited)
}

// IsOutvoted reports whether a quorum of the stack's replicas has clearly more room than a node.
func (m *Manager) IsOutvoted(id app.ID, node peer.ID) bool {
	replicas, free := m.Replicas(id), m.freeIfUp(node)
	return free > 0 && room.Working(replicas, m.freeIfUp).Outvote(free, len(replicas))
}

// IsShortOn reports whether a node that is up is short of room for a stack in that state.
func (m *Manager) IsShortOn(node peer.ID, state ledger.State) bool {
	free := m.freeIfUp(node)
	return free > 0 && room.IsShort(state.HeldBytes(), free)
}

// historyDisks are those that may cost points. That cannot be undone, so a node that is away or not yet heard
// from keeps its vote: one short disk drops nothing while another node reboots.
func (m *Manager) historyDisks(replicas []peer.ID) room.Disks {
	if m.DiskFree == nil {
		return nil
	}
	disks := room.Disks{}
	for _, node := range replicas {
		if free := cmp.Or(m.DiskFree(node), volume.Unlimited); !room.IsExhausted(free) || node == m.self {
			disks[node] = free
		}
	}
	return disks.Deciding(len(replicas))
}

// HistoryRoom returns what a stack's points may take. The disks have a say only over the automatic ones.
func (m *Manager) HistoryRoom(id app.ID, state ledger.State) ledger.Room {
	replicas, own, data := m.Replicas(id), state.LargestDiskBytes(), state.HeldBytes()
	free := m.historyDisks(replicas).Least(volume.Unlimited)
	space := ledger.Room{Bytes: own, AutomaticBytes: own, BundleBytes: m.Bundles.SizeOfAll}
	if room.IsShort(data, free) {
		space.AutomaticBytes, space.IsBelowFloor = 0, room.IsBelowFloor(data, free)
		space.SmallBytes = min(own, room.ForSmallHistory(data, free, m.Groups.Count()))
		space.ArchiveBytes, space.RestingBytes = min(own, room.ForArchive(data, free)), min(own, room.ForArchiveAtRest(free))
	} else if room.IsTight(data, free) || m.mostAreCramped(replicas) {
		space.AutomaticBytes = min(own, room.TightHistoryBytes)
	}
	if failpoint.Removed(failpoint.Rank) {
		space.Bytes = space.AutomaticBytes
	}
	return space
}

func (m *Manager) mostAreCramped(replicas []peer.ID) bool {
	return m.Cramped != nil && len(replicas) > 0 && len(slices.DeleteFunc(slices.Clone(replicas), m.Cramped)) <= len(replicas)/2
}

// CheckRoom returns room.ErrShort unless this node, and each replica that the stack cannot do without, can spare so much.
func (m *Manager) CheckRoom(id app.ID, bytes int64) error {
	free := m.diskFree(id)
	if own := m.freeIfUp(m.self); own > 0 && m.Groups.Holds(directory.GroupID(id)) {
		free = min(free, own)
	}
	if room.IsShort(0, free) {
		return fmt.Errorf("%w: it has only %d MiB free", room.ErrShort, free>>20)
	} else if room.IsShort(0, free-bytes) {
		return fmt.Errorf("%w: it cannot spare %d MiB of the %d that are free", room.ErrShort, bytes>>20, free>>20)
	}
	return nil
}

// ClaimRoom is CheckRoom for work that takes a while. Its context ends, with room.ErrShort as the cause, once a disk is short.
func (m *Manager) ClaimRoom(ctx context.Context, id app.ID, bytes int64) (_ context.Context, done func(), _ error) {
	if err := m.CheckRoom(id, bytes); err != nil {
		return ctx, func() {}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for wait.For(ctx, claimLook) {
			if err := m.CheckRoom(id, 0); err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }, nil
}
