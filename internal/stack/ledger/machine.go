package ledger

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/store/group"
	"tidewell/internal/store/volume"
	"tidewell/internal/wait"
)

// Machine is one replica of a stack: its State and its volumes.
//
// Lock order: volumesMu, then mu.
type Machine struct {
	id  app.ID
	dir string
	set *Set

	reads        wait.Calls // of the volumes
	holdsDeleted atomic.Bool

	mu         sync.Mutex
	state      State
	superseded chan struct{} // closed when the present epoch is replaced or the machine closes

	volumesMu sync.Mutex
	volumes   map[app.Part]*volume.Store // opened on first use; nil once closed
}

var errMachineClosed = errors.New("replica was unloaded")

// State returns the state as of the last applied record.
func (m *Machine) State() State {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state
}

// LongestRead returns how long the oldest read of a volume has been waiting for the disk.
func (m *Machine) LongestRead() time.Duration { return m.reads.Longest() }

// Volume returns the replica of a durable part's volume.
func (m *Machine) Volume(part app.Part) (*volume.Store, error) {
	m.volumesMu.Lock()
	defer m.volumesMu.Unlock()
	if m.volumes == nil {
		return nil, errMachineClosed
	}
	if store := m.volumes[part]; store != nil {
		return store, nil
	}
	var stock *volume.Stock
	if part == app.DB {
		stock = m.set.Stock
	}
	store, err := volume.Open(filepath.Join(m.dir, string(part)), volume.Options{
		FetchBlock: func(ctx context.Context, block volume.BlockID) ([]byte, error) {
			return m.set.hooks().FetchBlock(ctx, m.id, part, block)
		},
		OnDamage: func(err error) { m.set.hooks().Damaged(m.id, err) },
		Reads:    &m.reads,
		Pace:     m.set.Pace,
		Stock:    stock,
	})
	if state := m.State(); err == nil && store.Index() < *state.written(part) {
		err = errors.Join(fmt.Errorf("%w: it lacks writes after %d", volume.ErrCorrupt, store.Index()), store.Close())
	}
	if errors.Is(err, volume.ErrCorrupt) {
		go m.set.hooks().Damaged(m.id, err)
	}
	if err != nil {
		return nil, volumeError("open", part, err)
	}
	m.volumes[part] = store
	return store, nil
}

func volumeError(verb string, part app.Part, err error) error {
	if errors.Is(err, volume.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", group.ErrDamaged, err)
	}
	return fmt.Errorf("%s %s volume: %w", verb, part, err)
}

// Applied implements group.Machine.
func (m *Machine) Applied() uint64 { return m.State().Applied }

// Apply implements group.Machine. The verdict is a Verdict.
func (m *Machine) Apply(index uint64, encoded []byte) (any, error) {
	record, err := Decode(encoded)
	if err != nil {
		return nil, err
	}
	next := m.State()
	verdict := next.Apply(index, record)
	if verdict == Accepted && record.Kind == KindWrite {
		store, err := m.Volume(record.Part)
		if err != nil {
			return nil, err
		}
		if err := store.Apply(index, record.Batch); err != nil {
			return nil, volumeError("write", record.Part, err)
		}
		*next.VolumeBytes(record.Part) = store.UsedBytes()
		if store.HoldsDeleted() {
			m.holdsDeleted.Store(true)
		}
	}
	if verdict == Accepted && record.Origin.Parent != "" {
		if err := m.adoptOffers(index, &next); err != nil {
			return nil, err
		}
	}
	if verdict == Accepted && (record.History != nil || record.Rewinds()) {
		if err := m.followHistory(index, record, &next); err != nil {
			return nil, err
		}
	}
	// The state follows the volume, so that a checkpoint never claims a write that it lacks.
	m.mu.Lock()
	if !next.Holds(m.state.Epoch) && next.Epoch != m.state.Epoch {
		m.supersede()
	}
	alarmed := next.WakeUnix != m.state.WakeUnix
	turned := next.Epoch != m.state.Epoch || next.Open != m.state.Open
	m.state = next
	m.mu.Unlock()
	if turned || next.History.Newest().ID == index {
		m.set.hooks().Pointed(m.id)
	}
	if alarmed {
		m.set.hooks().Alarmed(m.id, next.WakeUnix)
	}
	if verdict == Accepted && record.Releases() {
		m.set.hooks().Released(m.id, record.Release)
	}
	return verdict, nil
}

// UrgesCheckpoint implements group.Urger.
func (m *Machine) UrgesCheckpoint() bool { return m.holdsDeleted.Swap(false) }

// supersede needs mu.
func (m *Machine) supersede() {
	close(m.superseded)
	m.superseded = make(chan struct{})
}

func (m *Machine) openVolumes() map[app.Part]*volume.Store {
	m.volumesMu.Lock()
	defer m.volumesMu.Unlock()
	return maps.Clone(m.volumes)
}

// Checkpoint implements group.Machine. A volume may end up ahead of the state,
// and then skips the writes that are applied again.
func (m *Machine) Checkpoint() error {
	state := m.State()
	for part, store := range m.openVolumes() {
		if err := store.Checkpoint(); err != nil {
			return volumeError("checkpoint", part, err)
		}
	}
	m.dropOffers(state)
	return writeState(m.dir, stateFile, state)
}

// Close implements group.Machine. It ends the tenure of an owner on this machine.
func (m *Machine) Close() (err error) {
	m.set.forget(m)
	m.volumesMu.Lock()
	defer m.volumesMu.Unlock()
	m.mu.Lock()
	m.supersede()
	m.mu.Unlock()
	for _, store := range m.volumes {
		err = errors.Join(err, store.Close())
	}
	m.volumes = nil
	return err
}
