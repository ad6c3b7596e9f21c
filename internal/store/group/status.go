package group

import (
	"context"
	"errors"
	"slices"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

func storedStatus(log *wal.Contents) *wire.Status {
	return &wire.Status{
		Presence: wire.Held, Members: log.Members, Term: log.Term, Commit: log.Commit, Last: log.Last(), Base: log.Base.Index,
		History: log.Reigns(), LastWrite: log.LastWrite(),
	}
}

// status describes the replica, if that needs no disk. The caller holds s.mu.
func (s *slot) status() (status wire.Status, known bool) {
	switch {
	case s.live != nil:
		return s.live.core.Status(), true
	case s.stored != nil && (s.onDisk || s.destroyed):
		status = *s.stored
	case s.onDisk && !s.destroyed:
		return status, false
	}
	if s.destroyed {
		status.Presence, status.Ending = wire.Destroyed, s.ending
	}
	status.NeedsCopy, status.Removed = s.machineLost, s.removed && !s.onDisk
	if status.Removed && s.heirs != nil && !s.destroyed {
		status.Members = *s.heirs
	}
	return status, true
}

// readStatus is the job that makes the status known.
func (s *slot) readStatus() error {
	s.mu.Lock()
	_, known := s.status()
	s.mu.Unlock()
	if known {
		return nil
	}
	s.closeStopped()
	log, err := wal.Read(s.host.opts.FS, s.path(""))
	machineLost, markErr := s.machineMarkedLost()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.damaging(err) {
		s.loseLog(err, log.Members)
		return nil
	} else if err = errors.Join(err, markErr); err != nil {
		return err
	}
	s.stored, s.machineLost = storedStatus(&log), s.machineLost || machineLost
	s.lastMembers = log.Members
	s.noteRead(&log)
	if log.Checkpoint < log.Commit && !s.machineLost && s.unloadable() == nil {
		s.enqueue(s.load) // it was stopped short of a checkpoint: spare its next wake the replay
	}
	return nil
}

// withStatus calls use, holding s.mu, now or once the status has been read. The caller holds s.mu.
func (s *slot) withStatus(use func(wire.Status, error)) {
	if status, known := s.status(); known {
		use(status, nil)
		return
	}
	result := s.enqueue(func() error {
		for {
			err := s.readStatus()
			s.mu.Lock()
			status, known := s.status()
			if known || err != nil {
				use(status, err)
				s.mu.Unlock()
				return err
			}
			s.mu.Unlock()
		}
	})
	if len(result) > 0 {
		use(wire.Status{}, <-result) // the host is closed, so the job never runs
	}
}

func (s *slot) awaitStatus() (status wire.Status, err error) {
	done := make(chan struct{})
	s.mu.Lock()
	s.withStatus(func(got wire.Status, readErr error) {
		status, err = got, readErr
		close(done)
	})
	s.mu.Unlock()
	_ = s.host.await(context.Background(), done)
	return status, err
}

// report answers a survey's message. The caller holds s.mu.
func (s *slot) report(to peer.ID, m *wire.Message) {
	s.withStatus(func(status wire.Status, err error) {
		if err != nil {
			return
		}
		status.Awaits, status.Forgot = s.awaited(), s.forgot()
		s.host.send(to, &wire.Message{Kind: wire.Report, Group: m.Group, Round: m.Round, Status: &status})
		if slices.Contains(status.Awaits, to) {
			s.seekVouchers()
		}
		if m.Kind == wire.Ask && s.onDisk && m.Status.Members.Index > status.Members.Index {
			s.host.checks.add(s.id, to) // the members that this replica knows may all have left
		} else if m.Kind == wire.Ask && status.Lineage().Forked(m.Status.Lineage()) {
			s.host.checks.add(s.id)
		}
	})
}

func (s *slot) answerAsk(from peer.ID, m *wire.Message) {
	s.mu.Lock()
	unread := s.removed && !s.onDisk && s.heirs == nil
	if !unread && len(s.jobs) < maxQueued {
		s.report(from, m)
	}
	s.mu.Unlock()
	if unread {
		s.answerAfter(from, m, s.readHeirs)
	}
}

// answerAfter runs a job, and reports the status if it succeeds.
func (s *slot) answerAfter(from peer.ID, m *wire.Message, job func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.jobs) >= maxQueued {
		return
	}
	s.enqueue(func() error {
		err := job()
		if err == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.report(from, m)
		}
		return err
	})
}

func (s *slot) hearReport(from peer.ID, m *wire.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.Status.Presence == wire.Destroyed && s.onDisk && len(s.jobs) < maxQueued {
		s.enqueue(func() error { return s.destroy(m.Status.Ending) })
	} else if s.live != nil && m.Round == 0 {
		s.live.run(func(c *core.Core) { c.Step(from, m) })
	}
}
