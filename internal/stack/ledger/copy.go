package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/store/group"
	"tidewell/internal/store/volume"
)

var _ group.Patcher = (*Machine)(nil)

// snapshot is the state followed by each volume that was ever written.
type snapshot struct {
	state   []byte
	volumes []group.SnapshotData
}

// Snapshot implements group.Machine.
func (m *Machine) Snapshot() (uint64, group.SnapshotData, error) {
	return m.pin(func(store *volume.Store) (group.SnapshotData, error) { return store.Snapshot() })
}

// Diff implements group.Patcher.
func (m *Machine) Diff(since uint64) (uint64, group.SnapshotData, error) {
	return m.pin(func(store *volume.Store) (group.SnapshotData, error) { return store.Diff(since) })
}

func (m *Machine) pin(pinVolume func(*volume.Store) (group.SnapshotData, error)) (uint64, group.SnapshotData, error) {
	state := m.State()
	encoded, err := encodeState(state)
	if err != nil {
		return 0, nil, err
	}
	snap := &snapshot{state: encoded}
	err = m.eachWrittenVolume(state, "copy", func(store *volume.Store) error {
		pinned, err := pinVolume(store)
		if err == nil {
			snap.volumes = append(snap.volumes, pinned)
		}
		return err
	})
	if err != nil {
		return 0, nil, errors.Join(err, snap.Close())
	}
	return state.Applied, snap, nil
}

func (m *Machine) eachWrittenVolume(state State, verb string, do func(*volume.Store) error) error {
	for _, part := range app.Durable {
		if *state.written(part) == 0 {
			continue
		}
		store, err := m.Volume(part)
		if err != nil {
			return err
		}
		if err := do(store); err != nil {
			return volumeError(verb, part, err)
		}
	}
	return nil
}

func (s *snapshot) WriteTo(w io.Writer) (int64, error) {
	total, err := bytes.NewReader(s.state).WriteTo(w)
	for _, pinned := range s.volumes {
		if err != nil {
			break
		}
		var n int64
		n, err = pinned.WriteTo(w)
		total += n
	}
	return total, err
}

func (s *snapshot) Close() (err error) {
	for _, pinned := range s.volumes {
		err = errors.Join(err, pinned.Close())
	}
	return err
}

// Restore implements group.Machine.
func (m *Machine) Restore(index uint64, data io.Reader) error {
	state, err := m.receive(index, data, (*volume.Store).Restore)
	if err == nil {
		m.setState(state)
	}
	return err
}

// receive has each volume read its part of a stream, and returns the state that goes with them.
func (m *Machine) receive(index uint64, data io.Reader, read func(*volume.Store, io.Reader) error) (State, error) {
	state, err := decodeState(data)
	if err != nil {
		return state, fmt.Errorf("receive ledger state: %w", err)
	}
	state.Applied = index
	return state, m.eachWrittenVolume(state, "receive", func(store *volume.Store) error { return read(store, data) })
}

func (m *Machine) setState(state State) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state = state
}

// Patch implements group.Patcher. The volumes go ahead, as they may, but only together: a salvage keeps them as they are.
// The state waits in a file of its own.
func (m *Machine) Patch(index uint64, data io.Reader) error {
	m.mu.Lock()
	m.supersede() // a mount that has yet to hear that it is fenced must not read a later owner's blocks
	m.mu.Unlock()
	state, err := m.receive(index, data, (*volume.Store).Patch)
	if err != nil {
		return err
	}
	if err := volume.CheckpointTogether(m.dir, slices.Collect(maps.Values(m.openVolumes()))...); err != nil {
		return volumeError("checkpoint", "each", err)
	}
	return writeState(m.dir, patchedStateFile, state)
}

// Adopt implements group.Patcher.
func (m *Machine) Adopt(index uint64) error {
	state, err := readState(m.dir, patchedStateFile)
	if err != nil || state.Applied != index {
		return err
	}
	m.setState(state)
	if release, ok := state.Release(); ok {
		m.set.hooks().Released(m.id, release)
	}
	m.set.hooks().Alarmed(m.id, state.WakeUnix)
	return m.Checkpoint()
}

// Scrub reads all of the volumes, so that their damage is found and mended; see volume.Store.Scrub.
func (m *Machine) Scrub(paced io.Writer) error {
	return m.eachWrittenVolume(m.State(), "scrub", func(store *volume.Store) error { return store.Scrub(paced) })
}

// Verify implements group.Verifier. A damaged point does not count, since a last copy can do without it.
func (m *Machine) Verify() error {
	return m.eachWrittenVolume(m.State(), "check", func(store *volume.Store) error {
		_, err := store.DamagedPoints()
		return err
	})
}
