package group

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
	"tidewell/internal/wait"
)

// ForkKind says what a node has of another history.
type ForkKind string

// The kinds. The first two are part of names on disk.
const (
	// SetAside is a whole replica, with records that its group lacks.
	SetAside ForkKind = "fork"
	// Tail is the records that a leader overwrote at a log's end. Any crash can leave one. They were
	// acknowledged only if a disk went back in time by just those records, which nothing can tell.
	Tail ForkKind = "tail"
	// Tied is a replica in use, whose group fails with ErrForked.
	Tied ForkKind = "tie"
)

// ErrNoFork means that this node keeps nothing of that name.
var ErrNoFork = errors.New("no such copy is kept")

// Fork is something that this node has of another history than its group's.
type Fork struct {
	Group     ID       `cbor:"1,keyasint"`
	Kind      ForkKind `cbor:"2,keyasint"`
	UnixMilli int64    `cbor:"3,keyasint"` // when it was found
}

// Name is that of its file or folder.
func (f Fork) Name() string { return fmt.Sprintf("%s@%s-%d", f.Group, f.Kind, f.UnixMilli) }

// ParseFork reverses Name, for the kinds that are on disk.
func ParseFork(name string) (Fork, bool) {
	id, suffix, _ := strings.Cut(name, "@")
	kind, digits, _ := strings.Cut(suffix, "-")
	found, _ := strconv.ParseInt(digits, 10, 64)
	f := Fork{ID(id), ForkKind(kind), found}
	return f, (f.Kind == SetAside || f.Kind == Tail) && f.Name() == name
}

func (h *Host) forkPath(f Fork) string { return filepath.Join(h.opts.Dir, f.Name()) }

// ForkDir returns the folder of a replica that was set aside.
func (h *Host) ForkDir(f Fork) string { return h.forkPath(f) }

// MachineDirIn takes a replica's folder.
func MachineDirIn(dir string) string { return filepath.Join(dir, machineName) }

// Forks lists this node's, from memory.
func (h *Host) Forks() (forks []Fork) {
	for _, s := range h.allSlots() {
		s.mu.Lock()
		if forks = append(forks, s.kept...); !s.tiedAt.IsZero() {
			forks = append(forks, Fork{s.id, Tied, s.tiedAt.UnixMilli()})
		}
		s.mu.Unlock()
	}
	return forks
}

// ForksChanged gets a value when Forks may give another answer. It is for one reader.
func (h *Host) ForksChanged() <-chan struct{} { return h.forksChanged }

func (h *Host) tellForks() { wait.Notify(h.forksChanged) }

// DropFork deletes what was kept. Nothing calls it but the operator's order.
func (h *Host) DropFork(f Fork) error {
	return h.takeFork(f, func() error { return h.opts.FS.RemoveAll(h.forkPath(f)) })
}

// ReviveFork turns a replica that was set aside into a new group, as Salvage would.
func (h *Host) ReviveFork(f Fork, as ID, partner peer.ID) error {
	if err := wire.CheckGroup(string(as)); err != nil || f.Kind != SetAside || h.find(as) != nil {
		return fmt.Errorf("%s cannot become the group %s", f.Name(), as)
	}
	s := h.ensure(as)
	err := h.takeFork(f, func() error {
		return s.awaitJob(func() error {
			_, fresh, err := s.salvageFolder(h.forkPath(f), nil, h.pairWith(partner), asAnother)
			if err == nil { // there is no better copy to wait for
				err = h.opts.FS.RemoveAll(filepath.Join(h.forkPath(f), damagedName))
			}
			if err != nil {
				return err
			}
			return s.publish(h.forkPath(f), &fresh)
		})
	})
	if err == nil && h.opts.OnAdded != nil {
		h.opts.OnAdded(as)
	}
	return err
}

// takeFork runs take as a job, and forgets the fork if that succeeds.
func (h *Host) takeFork(f Fork, take func() error) error {
	s := h.find(f.Group)
	if s == nil {
		return ErrNoFork
	}
	return s.awaitJob(func() error { return s.unkeep(f, take) })
}

// The functions below are jobs.

func (s *slot) unkeep(f Fork, take func() error) error {
	if !slices.Contains(s.kept, f) {
		return ErrNoFork
	}
	if err := take(); err != nil {
		return err
	}
	s.mu.Lock()
	s.kept = slices.DeleteFunc(s.kept, func(other Fork) bool { return other == f })
	s.mu.Unlock()
	s.host.tellForks()
	return s.host.opts.FS.SyncDir(s.host.opts.Dir)
}

func (s *slot) newFork(kind ForkKind) Fork {
	f := Fork{s.id, kind, s.host.opts.Scheduler.Now().UnixMilli()}
	for slices.Contains(s.kept, f) {
		f.UnixMilli++
	}
	return f
}

// spare keeps what a halted replica has and its successor lacks.
func (s *slot) spare(own wal.Contents, successor wire.Status) error {
	if !own.Lineage().Forked(successor.Lineage()) {
		s.keepTail(own.Overruled(successor.History))
		return nil
	}
	// Those that shared its history may be dormant, and a quorum.
	s.host.checks.add(s.id, slices.DeleteFunc(own.Members.All(), func(id peer.ID) bool { return id == s.host.opts.Self })...)
	if !hasLostWrites(own, successor) {
		return nil
	}
	return s.setAside()
}

func hasLostWrites(own wal.Contents, successor wire.Status) bool {
	// A replica stores the news of a commit late. An election keeps every entry that was acknowledged, but a salvage may not.
	if last := own.Base.Index + uint64(len(own.Entries)); SalvagedBetween(last, successor.Last.Index) {
		own.Commit = last
	}
	status := *storedStatus(&own)
	status.LastWrite = own.LastData() // nobody misses a repair
	_, harmless := coveredBy(status, successor)
	return !harmless && own.Lineage().Forked(successor.Lineage())
}

// noteSetAside needs s.mu.
func (s *slot) noteSetAside(f Fork) {
	s.host.opts.Logger.Error("replica has writes that its group has lost, and is set aside: see `tidewell forks`", "group", s.id, "copy", f.Name())
	s.kept = append(s.kept, f)
	s.host.tellForks()
}

// setAside is discard, but keeps the folder.
func (s *slot) setAside() error {
	opts, f := &s.host.opts, s.newFork(SetAside)
	s.halt(ErrUnknown)
	if err := opts.FS.Rename(s.path(""), s.host.forkPath(f)); err != nil {
		return fmt.Errorf("set replica aside: %w", err)
	}
	s.mu.Lock()
	s.forget()
	s.missed, s.mandate = nil, core.Mandate{}
	s.noteSetAside(f)
	s.mu.Unlock()
	if opts.OnRemoved != nil {
		opts.OnRemoved(s.id) // what the node has beside the replica is of the other history too
	}
	return opts.FS.SyncDir(opts.Dir)
}

// keepTail never holds a replica back: on a full disk that would cost more than it can save.
func (s *slot) keepTail(entries []*raftpb.Entry) {
	if !slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 }) {
		return
	}
	f, tail := s.newFork(Tail), wal.Contents{Base: wal.Position{Index: entries[0].GetIndex() - 1}, Entries: entries}
	var encoded bytes.Buffer
	err := tail.Encode(&encoded)
	if err == nil {
		err = disk.WriteFile(s.host.opts.FS, s.host.forkPath(f), encoded.Bytes())
	}
	if err != nil {
		s.host.opts.Logger.Warn("cannot keep the overwritten end of a log", "group", s.id, "err", err)
		return
	}
	s.host.opts.Logger.Warn("kept the overwritten end of a log, which matters only if a node was restored from a snapshot", "group", s.id, "copy", f.Name())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = append(s.kept, f)
}

// dropTails follows the group's destruction.
func (s *slot) dropTails() (err error) {
	for _, f := range slices.Clone(s.kept) {
		if f.Kind == Tail {
			err = errors.Join(err, s.unkeep(f, func() error { return s.host.opts.FS.RemoveAll(s.host.forkPath(f)) }))
		}
	}
	return err
}
