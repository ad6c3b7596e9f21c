package group

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/marks"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
	"tidewell/internal/store/statefile"
)

// A host's folder holds, for a group:
//
//	ID/log        the Raft log
//	ID/machine/   the machine's files
//	ID/damaged    marks the machine as lost
//	ID@destroyed.DAY  marks the group as gone since that Unix day, for members that were away; it names the history that ended
//	ID@removed    marks a replica that was here, so that a late Create cannot bring back an empty
//	              one; it names the members that came after, for others that were away for longer
//	ID@new/, ID@copy/, ID@trash/   a replica on its way in or out
//	ID@fork-TIME/, ID@tail-TIME    what is kept of another history: see Fork
const (
	machineName = "machine"
	damagedName = "damaged"

	destroyedSuffix = "@destroyed"
	removedSuffix   = "@removed"
	newSuffix       = "@new"
	copySuffix      = "@copy"
	trashSuffix     = "@trash"

	removedFormat   statefile.Format = "tidewell removed replica 1"
	destroyedFormat statefile.Format = "tidewell destroyed group 1"

	maxMarkerBytes = 64 << 10

	// destroyedDays is how long a destruction is remembered. A member that is away for longer
	// keeps its files, but finds no quorum.
	destroyedDays = 30
)

// MachineDir returns the folder of a group's machine.
func (h *Host) MachineDir(id ID) string { return filepath.Join(h.opts.Dir, string(id), machineName) }

func (s *slot) path(suffix string) string { return filepath.Join(s.host.opts.Dir, string(s.id)+suffix) }

func (h *Host) today() int64 {
	return h.opts.Scheduler.Now().Unix() / int64(24*time.Hour/time.Second)
}

// scan makes a slot for each group on disk, and has what a crash left behind cleared.
func (h *Host) scan() error {
	fsys, dir := h.opts.FS, h.opts.Dir
	if err := fsys.MkdirAll(dir); err != nil {
		return err
	}
	// The last process may have been killed between a rename and its sync.
	if err := errors.Join(fsys.SyncDir(dir), fsys.SyncDir(filepath.Dir(dir))); err != nil {
		return err
	}
	names, err := fsys.List(dir)
	if err != nil {
		return err
	}
	littered := map[*slot]bool{}
	for _, name := range names {
		id, _, _ := strings.Cut(name, "@")
		if wire.CheckGroup(id) != nil {
			continue
		}
		if f, ok := ParseFork(name); ok {
			s := h.ensure(f.Group)
			s.kept = append(s.kept, f)
			continue
		}
		suffix, day, _ := strings.Cut(name[len(id):], ".")
		day, _, _ = strings.Cut(day, ".") // see boundLayout
		if since, err := strconv.ParseInt(day, 10, 64); err == nil && h.today()-since > destroyedDays && !slices.Contains(names, id) {
			if fsys.RemoveAll(filepath.Join(dir, name)) == nil {
				continue
			}
		}
		switch s := h.ensure(ID(id)); suffix {
		case "":
			s.setOnDisk(true)
		case destroyedSuffix:
			s.destroyed = true
			if s.ending, err = h.readEnding(name); err != nil {
				return err
			}
		case removedSuffix:
			s.removed = true
		case trashSuffix:
			s.trashed, littered[s] = true, true
		default:
			littered[s] = true
		}
	}
	for _, s := range h.allSlots() {
		if littered[s] || s.destroyed && s.onDisk {
			s.mu.Lock()
			s.enqueue(s.clearLitter)
			s.mu.Unlock()
		}
	}
	return nil
}

// The functions below are jobs: see slot.enqueue.

func (s *slot) clearLitter() error {
	fsys := s.host.opts.FS
	err := errors.Join(fsys.RemoveAll(s.path(newSuffix)), fsys.RemoveAll(s.path(copySuffix)), s.emptyTrash())
	s.mu.Lock()
	destroyed := s.destroyed
	s.mu.Unlock()
	if destroyed {
		return errors.Join(err, s.discard())
	}
	return err
}

// create makes an empty replica, if this node has never had one. Unless that is sure, it begins in doubt.
func (s *slot) create(voters []peer.ID, boots []uint64, sure bool) error {
	if s.hasHad() {
		return s.syncName()
	}
	founding := core.Founding(voters)
	if err := founding.Validate(); err != nil || !founding.Members.Votes(s.host.opts.Self) {
		return fmt.Errorf("create replica: voters %v are invalid or lack this node", voters)
	}
	if !sure {
		s.mu.Lock()
		s.doubt = &doubt{heard: reports{}}
		s.mu.Unlock()
	}
	staged, err := s.stage(newSuffix)
	if err == nil {
		err = wal.Create(s.host.opts.FS, staged, founding)
	}
	if err == nil {
		err = s.publish(staged, &founding)
	}
	if err != nil {
		return fmt.Errorf("create replica: %w", err)
	}
	if len(voters) > 1 {
		var mark marks.Value
		copy(mark[:], boots)
		s.host.putMark(foundersKey(s.id), mark)
		s.host.checks.add(s.id) // another voter may have missed it
	}
	return nil
}

// stage makes an empty replica folder beside the real one.
func (s *slot) stage(suffix string) (string, error) {
	staged := s.path(suffix)
	if err := s.host.opts.FS.RemoveAll(staged); err != nil {
		return "", err
	}
	return staged, s.host.opts.FS.MkdirAll(filepath.Join(staged, machineName))
}

// publish makes a staged folder the replica. The old one, if any, is left under the staged name.
func (s *slot) publish(staged string, log *wal.Contents) error {
	err := fs.ErrNotExist
	if s.holds() {
		err = s.host.opts.FS.Swap(staged, s.path(""))
	}
	if errors.Is(err, fs.ErrNotExist) { // also if the folder was lost
		err = s.host.opts.FS.Rename(staged, s.path(""))
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	if s.logLost {
		s.trust(log)
	} else {
		s.noteStored(log)
	}
	s.setOnDisk(true)
	s.logLost, s.machineLost, s.nameUnsynced, s.failure = false, false, true, nil
	s.stored, s.lastMembers = storedStatus(log), log.Members
	s.yielding = false
	s.noteTie(false)
	s.mu.Unlock()
	return s.syncName()
}

// syncName makes the replica's name durable, if that is still to do.
func (s *slot) syncName() error {
	if !s.nameUnsynced {
		return nil
	}
	err := s.host.opts.FS.SyncDir(s.host.opts.Dir)
	s.nameUnsynced = err != nil
	return err
}

// mark durably makes an empty file.
func (s *slot) mark(path string) error {
	f, err := s.host.opts.FS.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), s.host.opts.FS.SyncDir(filepath.Dir(path)))
}

// machineMarkedLost reports whether Damaged was called before this process began.
func (s *slot) machineMarkedLost() (bool, error) {
	f, err := s.host.opts.FS.Open(filepath.Join(s.path(""), damagedName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, f.Close()
}

// remove deletes the replica of a node that is not among the heirs, unless it knows better by now.
// What it has and the successor lacks is kept.
func (s *slot) remove(heirs wal.Members, successor wire.Status) error {
	s.mu.Lock()
	status, known := s.status()
	s.mu.Unlock()
	if !known || status.Members.Index > heirs.Index && !status.Lineage().Forked(successor.Lineage()) {
		return nil
	}
	if err := s.markRemoved(heirs); err != nil {
		return err
	}
	s.halt(ErrUnknown)
	own, err := wal.Read(s.host.opts.FS, s.path(""))
	if err == nil {
		err = s.spare(own, successor)
	} else if errors.Is(err, wal.ErrDamaged) || errors.Is(err, wal.ErrUnreadable) && status.Presence == wire.Absent {
		err = nil // there is nothing left to compare
	}
	if err != nil {
		return fmt.Errorf("remove replica: %w", err)
	}
	return s.discard()
}

func (s *slot) markRemoved(heirs wal.Members) error {
	marker, err := removedFormat.Encode(heirs)
	if err == nil {
		err = s.host.opts.Reserve.Lend(func() error { return disk.WriteFile(s.host.opts.FS, s.path(removedSuffix), marker) })
	}
	if err != nil {
		return fmt.Errorf("remove replica: %w", err)
	}
	s.mu.Lock()
	s.removed, s.heirs = true, &heirs
	s.mu.Unlock()
	return nil
}

func (h *Host) readMarker(path string, format statefile.Format, value any) error {
	f, err := h.opts.FS.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return format.Decode(io.NewSectionReader(f, 0, maxMarkerBytes), value)
}

// readHeirs loads a removed replica's marker. One that is damaged names nobody.
func (s *slot) readHeirs() error {
	var heirs wal.Members
	if err := s.host.readMarker(s.path(removedSuffix), removedFormat, &heirs); err != nil && !errors.Is(err, statefile.ErrDamaged) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heirs = &heirs
	return nil
}

func (s *slot) discard() error {
	if err := s.emptyTrash(); err != nil || !s.holds() {
		return err
	}
	s.halt(ErrUnknown)
	if err := s.host.opts.FS.Rename(s.path(""), s.path(trashSuffix)); err != nil {
		return fmt.Errorf("delete replica: %w", err)
	}
	s.mu.Lock()
	s.forget()
	s.mu.Unlock()
	s.trashed = true
	return s.emptyTrash()
}

// forget follows the loss of the replica's folder. The caller holds s.mu.
func (s *slot) forget() {
	s.setOnDisk(false)
	s.logLost, s.machineLost, s.failure, s.doubt = false, false, nil, nil
	s.forgotten++
	s.noteTie(false)
}

func (s *slot) emptyTrash() error {
	if !s.trashed {
		return nil
	}
	opts := &s.host.opts
	if err := opts.FS.SyncDir(opts.Dir); err != nil {
		return err
	}
	if opts.OnRemoved != nil && !s.holds() {
		opts.OnRemoved(s.id)
	}
	err := opts.FS.RemoveAll(s.path(trashSuffix))
	s.trashed = err != nil
	return err
}
