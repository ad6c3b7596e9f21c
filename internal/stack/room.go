package stack

import (
	"context"
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/failpoint"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/room"
	"tidewell/internal/store/volume"
	"tidewell/internal/wait"
)

const (
	// exhaustedDiskBytes is less than any volume leaves free. Such a disk has failed, and the stack goes on without it.
	exhaustedDiskBytes = 32 << 20
	claimLook          = 20 * time.Millisecond
)

// disks returns the room of the stack's replicas, but for those that are not known, and other nodes' that have failed.
func (m *Manager) disks(id app.ID) map[peer.ID]int64 {
	if m.DiskFree == nil {
		return nil
	}
	disks := map[peer.ID]int64{}
	for _, node := range m.Replicas(id) {
		if free := m.DiskFree(node); free >= exhaustedDiskBytes || free > 0 && node == m.self {
			disks[node] = free
		}
	}
	return disks
}

// diskFree returns the least room that a working disk with one of the stack's replicas is known to have.
func (m *Manager) diskFree(id app.ID) int64 {
	least := int64(volume.Unlimited)
	for _, free := range m.disks(id) {
		if free >= exhaustedDiskBytes {
			least = min(least, free)
		}
	}
	return least
}

// HistoryRoom returns what a stack's points may take. The disks have a say only over the automatic ones.
func (m *Manager) HistoryRoom(id app.ID, state ledger.State) ledger.Room {
	own, dataBytes := state.LargestDiskBytes(), state.DataBytes+state.DBBytes+state.CacheBytes
	automatic, forArchive, atRest := own, own, own
	for node, free := range m.disks(id) {
		forArchive, atRest = min(forArchive, room.ForArchive(dataBytes, free)), min(atRest, room.ForArchiveAtRest(free))
		if room.IsShort(dataBytes, free) {
			automatic = 0
		} else if room.IsTight(dataBytes, free) || m.Cramped != nil && m.Cramped(node) {
			automatic = min(automatic, room.TightHistoryBytes)
		}
	}
	if failpoint.Removed(failpoint.Rank) {
		own = automatic
	}
	return ledger.Room{Bytes: own, AutomaticBytes: automatic, ArchiveBytes: forArchive, RestingBytes: atRest, BundleBytes: m.Bundles.SizeOfAll}
}

// CheckRoom returns room.ErrShort unless each of a stack's replicas can spare replicaBytes, and this node scratchBytes on top.
func (m *Manager) CheckRoom(id app.ID, replicaBytes, scratchBytes int64) error {
	for node, free := range m.disks(id) {
		needed := replicaBytes
		if node == m.self {
			needed += scratchBytes
		}
		if room.IsShort(0, free) {
			return fmt.Errorf("%w: it has only %d MiB free", room.ErrShort, free>>20)
		} else if room.IsShort(0, free-needed) {
			return fmt.Errorf("%w: it cannot spare %d MiB of the %d that are free", room.ErrShort, needed>>20, free>>20)
		}
	}
	return nil
}

// ClaimRoom is CheckRoom for work that takes a while. Its context ends, with room.ErrShort as the cause, once a disk is short.
func (m *Manager) ClaimRoom(ctx context.Context, id app.ID, replicaBytes, scratchBytes int64) (_ context.Context, done func(), _ error) {
	if err := m.CheckRoom(id, replicaBytes, scratchBytes); err != nil {
		return ctx, func() {}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for wait.For(ctx, claimLook) {
			if err := m.CheckRoom(id, 0, 0); err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }, nil
}
