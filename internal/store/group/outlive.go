package group

import (
	"errors"
	"fmt"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
)

// ErrMayLack refuses to go on from a replica that may lack a record which was acknowledged.
var ErrMayLack = errors.New("this replica is not sure to have every record")

// Outlive has this replica and heir be the voters of a group of two, whose other voter is gone for good.
// Unlike Salvage it loses nothing, since each commit needed both. The pair commits nothing until heir has a copy.
func (h *Host) Outlive(id ID, heir peer.ID) error {
	s := h.find(id)
	if s == nil {
		return fmt.Errorf("go on with group %s: %w", id, ErrUnknown)
	}
	return annotate("go on with group "+string(id), s.awaitJob(func() error {
		return s.salvage(h.opts.Gone, nil, h.pairWith(heir), keepingAll)
	}))
}

// checkHasAll needs a replica that is not loaded. A change of voters takes two entries, and until the second
// each commit needs both of the pair. After it, the other may have gone on with a third.
func (s *slot) checkHasAll(log wal.Contents) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteRead(&log)
	if m := log.Members; log.PendingChanges() > 1 || s.doubt != nil || len(m.Voters) != 2 || m.Joint() || !m.Votes(s.host.opts.Self) {
		return ErrMayLack
	}
	return nil
}
