package stack

import (
	"cmp"
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/life"
)

// rebootExpectedFor bounds how long a node renews nothing for a reboot that has been forgotten.
const rebootExpectedFor = 24 * time.Hour

// reboot is one that is expected.
type reboot struct {
	keepsImages bool
	until       time.Time
}

// ExpectReboot makes every sleep here keep the cache's keys, for a day or until the node ends: beside the images, or by a clean stop.
func (m *Manager) ExpectReboot(stop bool) {
	m.reboot.Store(&reboot{keepsImages: !stop, until: time.Now().Add(rebootExpectedFor)})
}

// ForgetReboot undoes ExpectReboot.
func (m *Manager) ForgetReboot() { m.reboot.Store(nil) }

func (m *Manager) expectedReboot() (_ reboot, ok bool) {
	if r := m.reboot.Load(); r != nil && time.Now().Before(r.until) {
		return *r, true
	}
	return reboot{}, false
}

// ExpectsReboot reports whether ExpectReboot is in force.
func (m *Manager) ExpectsReboot() bool {
	_, ok := m.expectedReboot()
	return ok
}

func (m *Manager) keepsImagesForReboot() bool {
	r, _ := m.expectedReboot()
	return r.keepsImages
}

// NoteSavedForReboot records that the seal of that epoch keeps the cache's keys.
func (m *Manager) NoteSavedForReboot(id app.ID, epoch uint64) {
	m.note(id, func(n *notes) { n.prepared = epoch })
}

// WasSavedForReboot reports whether that was recorded.
func (m *Manager) WasSavedForReboot(id app.ID, epoch uint64) bool {
	return m.notesOn(id).prepared == epoch
}

// LeaveImages wakes those of the parts that sleep, since only one that runs can stop.
func LeaveImages(ctx context.Context, instance Instance, parts []app.Part) error {
	return epoch.LeaveImages(ctx, instance, parts)
}

// yielder is a change that any other may call off.
type yielder struct {
	cancel func()
	done   chan struct{}
}

// YieldingChange calls change under BeginChange. A deploy or a restore that comes meanwhile ends its context, and then it fails with ErrDeploying.
func (v Visit) YieldingChange(ctx context.Context, change func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	y := &yielder{func() { cancel(ErrDeploying) }, make(chan struct{})}
	v.user.yielder.Store(y)
	defer close(y.done)
	defer v.user.yielder.Store(nil)
	if err := v.user.become(life.Change); err != nil {
		return err
	}
	defer v.endChange()
	if err := change(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// NoteOutdated records which parts wait to be renewed, for Status and Outdated.
func (m *Manager) NoteOutdated(id app.ID, parts []app.Part) {
	m.note(id, func(n *notes) {
		if n.outdated = nil; len(parts) > 0 {
			n.outdated = &parts
		}
	})
}

func (m *Manager) outdatedParts(id app.ID) []app.Part {
	if parts := m.notesOn(id).outdated; parts != nil {
		return *parts
	}
	return nil
}

// Outdated returns how many stacks wait to be renewed on this node.
func (m *Manager) Outdated() (count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.notes {
		if n.outdated != nil {
			count++
		}
	}
	return count
}
