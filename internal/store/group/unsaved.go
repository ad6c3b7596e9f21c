package group

import (
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/wal"
)

// Unsaved returns the records of this replica's log that its machine's checkpoint may lack, committed or not,
// and the least index that a whole machine has applied. It loads nothing.
func (h *Host) Unsaved(id ID) (records []core.Record, leastApplied uint64, err error) {
	s := h.find(id)
	if s == nil {
		return nil, 0, ErrUnknown
	}
	var log wal.Contents
	if err := s.awaitJob(func() (err error) { log, err = s.contents(); return err }); err != nil {
		return nil, 0, err
	}
	return unsavedIn(log), log.LastRecord, nil
}

// UnsavedInDir is Unsaved for a replica that was set aside.
func (h *Host) UnsavedInDir(dir string) ([]core.Record, error) {
	log, err := wal.Read(h.opts.FS, dir)
	return unsavedIn(log), err
}

func unsavedIn(log wal.Contents) (records []core.Record) {
	for _, entry := range log.Entries {
		if entry.GetIndex() > log.Checkpoint && entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			records = append(records, core.Record{Index: entry.GetIndex(), Data: entry.GetData()})
		}
	}
	return records
}

// contents is a job.
func (s *slot) contents() (wal.Contents, error) {
	s.mu.Lock()
	if s.live != nil {
		defer s.mu.Unlock()
		return s.live.core.Contents(), nil
	}
	s.mu.Unlock()
	if s.closeStopped(); !s.holds() {
		return wal.Contents{}, ErrUnknown
	}
	return wal.Read(s.host.opts.FS, s.path(""))
}
