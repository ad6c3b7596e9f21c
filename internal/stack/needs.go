package stack

import (
	"fmt"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/stack/ledger"
)

// Needs returns what this replica may need, without loading it. After an error nothing may be taken for unused.
func (m *Manager) Needs(id app.ID) (ledger.Needs, error) {
	// The log first: a checkpoint in between only moves records into the state.
	records, leastApplied, err := m.Groups.Unsaved(directory.GroupID(id))
	if err != nil {
		return ledger.Needs{}, fmt.Errorf("read the log of %s: %w", id, err)
	}
	state, err := m.Peek(id)
	if err != nil {
		return ledger.Needs{}, fmt.Errorf("read the state of %s: %w", id, err)
	} else if state.Applied < leastApplied {
		return ledger.Needs{}, fmt.Errorf("the state of %s is older than its log", id)
	}
	return ledger.NeedsOf(state, records)
}
