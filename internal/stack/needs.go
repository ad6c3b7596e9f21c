package stack

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/damage"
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
		return ledger.Needs{}, errors.Join(fmt.Errorf("the state of %s is older than its log", id), m.fitToLog(id))
	}
	return ledger.NeedsOf(state, records)
}

// fitToLog loads a replica whose state looks too old. That brings it up to its log, or has it rebuilt from the others.
func (m *Manager) fitToLog(id app.ID) error {
	log, err := m.Groups.Open(directory.GroupID(id))
	if err == nil {
		log.Close()
	}
	return err
}

// ForksNeed returns the releases without which the replicas that were set aside here could not be opened.
func (m *Manager) ForksNeed() (all ledger.Needs, _ error) {
	for _, f := range m.Groups.Forks() {
		if _, isStack := directory.StackOf(f.Group); !isStack || f.Kind != group.SetAside {
			continue
		}
		needs, err := m.needsIn(m.Groups.ForkDir(f))
		if err != nil {
			return all, err
		}
		all.Releases = append(all.Releases, needs.Releases...)
	}
	return all, nil
}

// DiscardedNeed is ForksNeed for replicas that may yet become forks. One that is damaged or has gone will not.
func (m *Manager) DiscardedNeed(dirs []string) (all ledger.Needs, _ error) {
	for _, dir := range dirs {
		needs, err := m.needsIn(dir)
		if err != nil && !damage.Proved(err) && !errors.Is(err, fs.ErrNotExist) {
			return all, err
		}
		all.Releases = append(all.Releases, needs.Releases...)
	}
	return all, nil
}

func (m *Manager) needsIn(dir string) (ledger.Needs, error) {
	records, logErr := m.Groups.UnsavedInDir(dir)
	state, stateErr := m.Ledgers.Peek(group.MachineDirIn(dir))
	needs, err := ledger.NeedsOf(state, records)
	if err = errors.Join(logErr, stateErr, err); err != nil {
		return needs, fmt.Errorf("read %s: %w", filepath.Base(dir), err)
	}
	return needs, nil
}
