package ledger

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"tidewell/internal/app"
	"tidewell/internal/format"
	"tidewell/internal/pace"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
	"tidewell/internal/store/volume"
)

// Hooks connect the replicas to the rest of the node.
type Hooks interface {
	// FetchBlock gets a volume block from another replica.
	FetchBlock(ctx context.Context, id app.ID, part app.Part, block volume.BlockID) ([]byte, error)
	// Damaged reports a replica that must be rebuilt from the others.
	Damaged(id app.ID, cause error)
	// Released reports an applied release. It must not block.
	Released(id app.ID, release app.Release)
	// Pointed reports a new point, and the start or end of an epoch, which may leave one to another node. It must not block.
	Pointed(id app.ID)
	// Alarmed reports a new State.WakeUnix. It must not block.
	Alarmed(id app.ID, wakeUnix int64)
}

// Set is the stack replicas of one node. The zero value is ready to use.
type Set struct {
	// LevelOf returns the level that a node has announced. Set it before the first claim; without it, all nodes are current.
	LevelOf func(peer.ID) format.Level
	// ClusterLevel, if set with LevelOf, returns the lowest of all nodes.
	ClusterLevel func() format.Level
	// FollowAccount, if set before the first salvage, returns what becomes of a standing that may have missed its account's last order.
	FollowAccount func(app.ID, app.Standing) app.Standing
	// Stock, if set before the first Open, has the blocks of an empty database.
	Stock *volume.Stock
	// Pace, if set before the first Open, is that of the volumes.
	Pace *pace.Scheduler

	attached atomic.Pointer[Hooks]
	loaded   sync.Map // folder to *Machine
}

// Attach installs the hooks. Replicas are opened while the node still joins its
// cluster, before anything could serve them.
func (s *Set) Attach(hooks Hooks) { s.attached.Store(&hooks) }

// Open loads the replica in dir.
func (s *Set) Open(id app.ID, dir string) (group.Machine, error) {
	state, err := readState(dir, stateFile)
	if err != nil {
		return nil, err
	}
	if err := volume.FinishCheckpoints(dir); err != nil {
		return nil, volumeError("checkpoint", "each", err)
	}
	m := &Machine{id: id, dir: dir, set: s, state: state, superseded: make(chan struct{}), volumes: map[app.Part]*volume.Store{}}
	s.loaded.Store(dir, m)
	return m, nil
}

// Hint is what one replica last knew. It may be behind the others, and behind its own log, so it may
// choose where to ask or what to claim, but not what to delete: see Needs.
type Hint struct{ State }

// Peek reads the replica in dir without loading its log.
func (s *Set) Peek(dir string) (Hint, error) {
	if m, ok := s.loaded.Load(dir); ok {
		return Hint{m.(*Machine).State()}, nil
	}
	state, err := readState(dir, stateFile)
	return Hint{state}, err
}

func (s *Set) forget(m *Machine) { s.loaded.CompareAndDelete(m.dir, m) }

func (s *Set) hooks() Hooks {
	if hooks := s.attached.Load(); hooks != nil {
		return *hooks
	}
	return detached{}
}

type detached struct{}

func (detached) FetchBlock(context.Context, app.ID, app.Part, volume.BlockID) ([]byte, error) {
	return nil, errors.New("the node is still starting")
}
func (detached) Damaged(app.ID, error)        {}
func (detached) Pointed(app.ID)               {}
func (detached) Alarmed(app.ID, int64)        {}
func (detached) Released(app.ID, app.Release) {}
