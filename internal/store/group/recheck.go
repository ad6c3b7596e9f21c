package group

import (
	"errors"
	"path/filepath"
	"time"

	"tidewell/internal/damage"
	"tidewell/internal/store/group/wal"
)

// recheckPause spares the disk, since a check reads the whole machine.
const recheckPause = 5 * time.Minute

// Verifier is a Machine that Open does not read in full.
type Verifier interface {
	// Verify reads all of it, and fails unless it is whole.
	Verify() error
}

// recheckSoon follows the news that no replica has a copy to give. A machine may have been given up for a
// fault that has passed, or by a build that could not read it. The caller holds s.mu.
func (s *slot) recheckSoon() {
	if s.logLost && s.unreadable > 0 {
		s.enqueue(s.rereadLog)
	}
	if now := s.host.opts.Scheduler.Now(); s.machineLost && !s.logLost && now.Sub(s.recheckedAt) >= recheckPause {
		s.recheckedAt = now
		s.enqueue(s.recheck)
	}
}

// rereadLog is the job that takes back a log which the disk failed to read, and now reads. The replica has said nothing since.
func (s *slot) rereadLog() error {
	s.mu.Lock()
	unreadable := s.logLost && s.unreadable > 0
	s.mu.Unlock()
	if !unreadable {
		return nil
	}
	if _, err := wal.Read(s.host.opts.FS, s.path("")); damage.Unsure(err) {
		return err
	} else if err == nil {
		s.host.opts.Logger.Info("replica's log can be read again", "group", s.id)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.logLost, s.unreadable, s.stored = false, 0, nil
	}
	return nil
}

// recheck is the job that takes a lost machine back into use, if it is whole after all.
func (s *slot) recheck() error {
	s.mu.Lock()
	lost := s.machineLost && s.onDisk && !s.destroyed
	s.mu.Unlock()
	if !lost {
		return nil
	}
	opts := &s.host.opts
	s.halt(errors.New("replica's data is being checked again"))
	if err := s.readStatus(); err != nil { // or whoever asks for it would wait for the whole check
		return err
	}
	if err := s.verifyMachine(); damage.Unsure(err) {
		return err
	} else if err != nil {
		opts.Logger.Warn("replica's data is still damaged", "group", s.id, "err", err)
		return nil
	}
	if err := errors.Join(opts.FS.RemoveAll(filepath.Join(s.path(""), damagedName)), opts.FS.SyncDir(s.path(""))); err != nil {
		return err
	}
	opts.Logger.Info("replica's data is whole after all", "group", s.id)
	s.mu.Lock()
	s.machineLost, s.failure = false, nil
	s.mu.Unlock()
	s.host.checks.add(s.id)
	return nil
}

func (s *slot) verifyMachine() error {
	log, err := wal.Read(s.host.opts.FS, s.path(""))
	if err != nil {
		return err
	}
	machine, err := s.host.opts.Open(s.id, filepath.Join(s.path(""), machineName))
	if err != nil {
		return err
	}
	err = fitMachine(machine, log.LastRecord, log.Last().Index) // one that has lost all of its files opens as empty
	if verifier, ok := machine.(Verifier); ok && err == nil {
		err = verifier.Verify()
	}
	return errors.Join(err, machine.Close())
}
