package stack

import (
	"errors"
	"fmt"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group"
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

// ForksNeed returns the releases without which the replicas that were set aside here could not be opened.
func (m *Manager) ForksNeed() (all ledger.Needs, _ error) {
	for _, f := range m.Groups.Forks() {
		if _, isStack := directory.StackOf(f.Group); !isStack || f.Kind != group.SetAside {
			continue
		}
		records, logErr := m.Groups.UnsavedInFork(f)
		state, stateErr := m.Ledgers.Peek(m.Groups.ForkMachineDir(f))
		needs, err := ledger.NeedsOf(state, records)
		if err = errors.Join(logErr, stateErr, err); err != nil {
			return all, fmt.Errorf("read %s: %w", f.Name(), err)
		}
		all.Releases = append(all.Releases, needs.Releases...)
	}
	return all, nil
}
