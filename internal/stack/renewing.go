package stack

import (
	"context"

	"tidewell/internal/app"
	"tidewell/internal/stack/epoch"
)

// ExpectReboot makes every sleep here keep the cache's keys, until the node ends: beside the images, or by a clean stop.
func (m *Manager) ExpectReboot(stop bool) {
	m.keepsImages.Store(!stop)
	m.rebooting.Store(true)
}

// ExpectsReboot reports whether ExpectReboot was called.
func (m *Manager) ExpectsReboot() bool { return m.rebooting.Load() }

// NoteSavedForReboot records that the seal of that epoch keeps the cache's keys.
func (m *Manager) NoteSavedForReboot(id app.ID, epoch uint64) {
	m.note(id, func(n *notes) { n.prepared = epoch })
}

// WasSavedForReboot reports whether that was recorded.
func (m *Manager) WasSavedForReboot(id app.ID, epoch uint64) bool {
	return m.notesOn(id).prepared == epoch
}

// LeaveImages wakes the parts that sleep, since only one that runs can stop.
func LeaveImages(ctx context.Context, instance Instance) error {
	return epoch.LeaveImages(ctx, instance)
}

// NoteOutdated records whether the stack waits to be renewed, for Status and Outdated.
func (m *Manager) NoteOutdated(id app.ID, outdated bool) {
	m.note(id, func(n *notes) { n.outdated = outdated })
}

// Outdated returns how many stacks wait to be renewed on this node.
func (m *Manager) Outdated() (count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.notes {
		if n.outdated {
			count++
		}
	}
	return count
}
