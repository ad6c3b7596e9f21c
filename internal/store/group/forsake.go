package group

import (
	"errors"
	"io/fs"
	"path/filepath"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
)

const (
	forsakenName = "log.forsaken"
	// refoundLeap is added to the last known index of a group that is made again. It passes any that the lost one reached.
	refoundLeap = 256 * salvageLeap
)

var errWhole = errors.New("its replica is whole after all")

// Forsake makes sure that a damaged replica never votes with what it has, even if its disk reads well again.
// It fails if the replica is whole. The files stay until a copy replaces them.
func (h *Host) Forsake(id ID) error {
	s := h.find(id)
	if s == nil {
		return nil
	}
	return annotate("forsake group "+string(id), s.awaitJob(s.forsake))
}

// forsake is a job.
func (s *slot) forsake() error {
	if !s.holds() {
		return nil
	}
	if err := errors.Join(s.rereadLog(), s.readStatus(), s.recheck()); err != nil {
		return err
	}
	s.mu.Lock()
	damaged := s.logLost || s.machineLost
	if status, _ := s.status(); damaged {
		s.loseLog(errors.New("it is given up for a recovery"), status.Members)
	}
	s.mu.Unlock()
	if !damaged {
		return errWhole
	}
	s.closeStopped()
	fsys, dir := s.host.opts.FS, s.path("")
	if err := fsys.Rename(filepath.Join(dir, wal.FileName), filepath.Join(dir, forsakenName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fsys.SyncDir(dir)
}

// Refound makes a group again, empty, whose members had that index. The caller vouches that
// each of its replicas is gone for good or forsaken. The voters are as after Salvage.
func (h *Host) Refound(id ID, membersIndex uint64, partner peer.ID) error {
	s, index := h.ensure(id), membersIndex+refoundLeap
	fresh := logFrom(wal.Position{Term: index, Index: index}, h.pairWith(partner))
	return annotate("make group "+string(id)+" again", s.awaitJob(func() error {
		if err := s.forsake(); err != nil {
			return err
		}
		staged, err := s.stage(newSuffix)
		if err == nil {
			err = wal.Create(h.opts.FS, staged, fresh)
		}
		if err == nil {
			err = s.publish(staged, &fresh)
		}
		if err != nil {
			return err
		}
		h.checks.add(id)
		return h.opts.FS.RemoveAll(staged)
	}))
}
