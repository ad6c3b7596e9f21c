package group

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/wal"
)

// salvageLeap is added to the term and the index of a salvaged log. It passes all that the lost
// members can have reached, so nothing that is numbered by an index is numbered twice, and any
// other replica that is left takes the salvaged one for newer than its own.
const salvageLeap = 2 * core.MaxDiffEntries

// SalvageFloor returns a number that passes every index of the histories that a group had lost by this index. It is zero if none was.
func SalvageFloor(index uint64) uint64 { return index - index%salvageLeap }

// SalvagedBetween reports whether a group was salvaged, or made again, between two indexes of its log.
func SalvagedBetween(earlier, later uint64) bool { return SalvageFloor(earlier) < SalvageFloor(later) }

// ErrNotStranded refuses to salvage a group whose quorum may still return.
var ErrNotStranded = errors.New("its voters that are not gone for good are a quorum")

// Salvager is a Machine with state that is unsafe to use once later records have been lost.
type Salvager interface {
	// Salvage drops that state. The next record will come after index.
	Salvage(index uint64)
}

// Detacher is a Machine with state that is about its group, and is untrue of a copy that becomes another.
type Detacher interface {
	// Detach drops that state.
	Detach()
}

// salvageKind says why a replica gets a new log.
type salvageKind int

const (
	afterLoss  salvageKind = iota
	asAnother              // group, which is also after a loss
	keepingAll             // so no index is skipped, and the machine drops nothing
)

// Salvage makes this replica the whole truth of a stranded group, and so may lose records that
// were acknowledged. The caller vouches that the nodes which are gone never vote again, that the others
// which it names have forsaken their replicas, and that no whole one is ahead of this.
// The voters are then this node and partner, unless that is zero: a pair commits nothing until both have a copy.
func (h *Host) Salvage(id ID, gone func(peer.ID) bool, partner peer.ID, forsaken ...peer.ID) error {
	s := h.find(id)
	if s == nil {
		return fmt.Errorf("salvage group %s: %w", id, ErrUnknown)
	}
	return annotate("salvage group "+string(id), s.awaitJob(func() error { return s.salvage(gone, forsaken, h.pairWith(partner), afterLoss) }))
}

func (h *Host) pairWith(partner peer.ID) []peer.ID {
	if partner == 0 {
		return []peer.ID{h.opts.Self}
	}
	return []peer.ID{min(h.opts.Self, partner), max(h.opts.Self, partner)}
}

// logFrom returns an empty log whose members date from its base.
func logFrom(base wal.Position, voters []peer.ID) wal.Contents {
	return wal.Contents{Base: base, State: wal.State{
		Term: base.Term, Commit: base.Index, Checkpoint: base.Index, Members: wal.Members{Index: base.Index, Voters: voters},
	}}
}

// salvage is a job. Until the log is replaced the group is still stranded, so it can be repeated after a crash.
func (s *slot) salvage(gone func(peer.ID) bool, forsaken, voters []peer.ID, kind salvageKind) error {
	if err := s.readStatus(); err != nil {
		return err
	}
	s.mu.Lock()
	status, _ := s.status()
	members, err := s.newestMembers(status.Members), s.unloadable()
	s.mu.Unlock()
	switch {
	case err != nil:
		return err
	case status.NeedsCopy:
		return ErrDamaged
	case !Standing{Members: members, Lost: forsaken}.Stranded(gone):
		return ErrNotStranded
	}
	s.halt(errors.New("replica is being salvaged"))
	old, fresh, err := s.salvageFolder(s.path(""), forsaken, voters, kind)
	s.mu.Lock()
	if s.stored = nil; err == nil {
		s.lastMembers = fresh.Members
		s.trust(&fresh)
	}
	s.noteTie(false)
	s.mu.Unlock()
	s.host.checks.add(s.id, slices.DeleteFunc(old.Members.All(), func(id peer.ID) bool { return gone(id) || fresh.Members.Has(id) })...)
	return err
}

// salvageFolder gives a replica that is not loaded a new log, which follows all of its old one.
func (s *slot) salvageFolder(dir string, forsaken, voters []peer.ID, kind salvageKind) (old, fresh wal.Contents, _ error) {
	log, old, err := wal.Open(s.host.opts.FS, dir)
	if err != nil {
		return old, fresh, err
	}
	defer log.Close()
	base := wal.Position{Term: old.Term + salvageLeap, Index: old.Last().Index + salvageLeap}
	if kind == keepingAll {
		if base, err = s.followAll(old, forsaken, voters); err != nil {
			return old, fresh, err
		}
	}
	fresh = logFrom(base, voters)
	fresh.History = old.Reigns().Then(wal.Reign{Term: base.Term, First: old.Last().Index + 1})
	if err := fresh.Validate(); err != nil {
		return old, fresh, err
	}
	if fresh.LastRecord, err = s.salvageMachine(filepath.Join(dir, machineName), old, base.Index, kind); err != nil {
		return old, fresh, err
	}
	return old, fresh, log.Rewrite(fresh, true)
}

// salvageMachine applies the whole log, and returns the last record's index. What this replica
// does not know to be committed may well have been acknowledged.
func (s *slot) salvageMachine(dir string, log wal.Contents, nextIndex uint64, kind salvageKind) (_ uint64, err error) {
	machine, err := s.host.opts.Open(s.id, dir)
	if err != nil {
		return 0, fmt.Errorf("open machine: %w", err)
	}
	defer func() { err = errors.Join(err, machine.Close()) }()
	if err := fitMachine(machine, log.LastRecord, log.Last().Index); err != nil {
		return 0, err
	}
	for _, entry := range log.Entries {
		if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 && entry.GetIndex() > machine.Applied() {
			if _, err := applyContained(machine, entry.GetIndex(), entry.GetData()); err != nil {
				return 0, fmt.Errorf("apply record %d: %w", entry.GetIndex(), err)
			}
		}
	}
	if salvager, ok := machine.(Salvager); ok && kind != keepingAll {
		salvager.Salvage(nextIndex)
	}
	if detacher, ok := machine.(Detacher); ok && kind == asAnother {
		detacher.Detach()
	}
	return machine.Applied(), annotate("checkpoint", machine.Checkpoint())
}
