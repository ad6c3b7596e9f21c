package ledger

import (
	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/format"
	"tidewell/internal/stack/usage"
	"tidewell/internal/store/volume"
)

// Salvage implements group.Salvager. The lost records may have spent the images, so none may run
// again. The new revision fences an activation that was planned with them.
func (m *Machine) Salvage(index uint64) {
	// A crash at the end of a diff leaves volumes ahead of the log. Copies must not skip them as never written.
	state := m.State()
	for _, part := range app.Durable {
		if store, err := m.Volume(part); err == nil { // a failure comes again at its first use
			*state.written(part) = max(*state.written(part), store.Index())
		}
	}
	state.Sealed, state.Open, state.Revision = image.Sealed{}, false, index
	state.DurableCache = false // its file may lack values that were served
	state.Watch = Watch{}      // and the lost records may have claimed calls
	state.Domains = nil        // or given a domain up
	if follow := m.set.FollowAccount; follow != nil && state.Level >= format.Seven {
		standing := follow(m.id, state.Standing())
		state.Suspended, state.AccountOrder = standing.Suspension, standing.AccountOrder
	}
	state.History.Points = m.keptPoints(state.History)
	m.setState(state)
	m.dropDamagedPoints(index)
}

// dropDamagedPoints leaves its failures to the first copy, which meets them again.
func (m *Machine) dropDamagedPoints(index uint64) {
	damaged, _ := m.DamagedPoints()
	if len(damaged) == 0 {
		return
	}
	state := m.State()
	before := state.History
	state.editHistory(index, Edit{Forget: damaged, Bytes: before.Bytes})
	_ = m.eachVolumeWithPoints(before, func(part app.Part, store *volume.Store) error {
		return store.Retain(index, state.History.volumePoints(part))
	})
	m.setState(state)
}

// Detach implements group.Detacher. The end that was meant for a stack is not that of a copy which was opened to save its writes.
func (m *Machine) Detach() {
	state := m.State()
	state.Origin.ExpiresUnix, state.Destroyed = 0, false
	state.Usage = usage.Book{} // the stack that it was copied from has been billed
	m.setState(state)
}
