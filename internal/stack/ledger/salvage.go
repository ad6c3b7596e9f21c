package ledger

import "tidewell/internal/engine/image"

// Salvage implements group.Salvager. The lost records may have spent the images, so none may run
// again. The new revision fences an activation that was planned with them.
func (m *Machine) Salvage(index uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state.Sealed, m.state.Open, m.state.Revision = image.Sealed{}, false, index
}
