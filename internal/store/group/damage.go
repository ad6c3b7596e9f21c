package group

import (
	"errors"
	"path/filepath"
	"slices"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// fail stops the replica after an error. The caller holds s.mu.
func (s *slot) fail(err error) {
	switch {
	case errors.Is(err, core.ErrForgot):
		s.loseLog(err, s.live.core.Members())
		s.enqueue(func() error { return wal.Discard(s.host.opts.FS, s.path("")) })
	case errors.Is(err, ErrDamaged):
		s.loseMachine(err)
	default:
		s.pause(err)
	}
}

func (s *slot) pause(err error) {
	s.host.opts.Logger.Error("replica stopped; it is reloaded on demand", "group", s.id, "err", err)
	s.stop(err)
	s.failure, s.failedAt = err, s.host.opts.Scheduler.Now()
	s.host.checks.add(s.id)
}

// damaging reports whether the result of reading the log means that it is lost. The caller holds s.mu.
func (s *slot) damaging(readErr error) bool {
	if s.unreadable++; !errors.Is(readErr, wal.ErrUnreadable) {
		s.unreadable = 0
	}
	return errors.Is(readErr, wal.ErrDamaged) || s.unreadable >= maxUnreadable
}

// loseLog silences the replica until it has a copy. The caller holds s.mu.
func (s *slot) loseLog(cause error, members wal.Members) {
	s.host.opts.Logger.Error("replica's log is damaged; it waits for a copy from the other members", "group", s.id, "err", cause)
	s.stop(ErrDamaged)
	if members.Index == 0 {
		members = s.lastMembers
	}
	s.logLost, s.stored = true, &wire.Status{Members: members}
	s.forgotten++
	s.host.checks.add(s.id)
}

// loseMachine keeps the replica from applying or leading until it has a copy. The caller holds s.mu.
func (s *slot) loseMachine(cause error) {
	if !s.onDisk || s.machineLost {
		return
	}
	if status, _ := s.status(); !status.Members.Joint() && slices.Equal(status.Members.Voters, []peer.ID{s.host.opts.Self}) {
		s.pause(cause) // a learner is no better copy: it is still being filled from this one
		return
	}
	s.host.opts.Logger.Error("replica's data is damaged; it waits for a copy from the other members", "group", s.id, "err", cause)
	s.stop(ErrDamaged)
	s.machineLost = true
	s.enqueue(func() error {
		s.mu.Lock()
		lost := s.machineLost
		s.mu.Unlock()
		if !lost {
			return nil
		}
		return s.mark(filepath.Join(s.path(""), damagedName))
	})
	s.host.checks.add(s.id)
}
