package group

import (
	"context"
	"errors"
	"fmt"

	"tidewell/internal/damage"
	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// Reclaim makes a fork of a former self's replica in dir, if it has writes that the group's present nodes lack.
// After an error it is not known yet whether it has.
func (h *Host) Reclaim(ctx context.Context, id ID, dir string, nodes []peer.ID) error {
	old, err := wal.Read(h.opts.FS, dir)
	if damage.Proved(err) {
		return nil
	} else if err != nil {
		return err
	}
	got, err := h.surveys.await(ctx, wire.Message{Kind: wire.Ask, Group: string(id), Status: &wire.Status{}}, nodes, answerTimeout, nil)
	if err != nil {
		return err
	}
	present := got[got.furthest(got.newestMembers())]
	if !present.Whole() {
		return errors.New("no whole replica answers")
	} else if !present.Members.Quorum(func(id peer.ID) bool { return !h.opts.Gone(id) }) {
		return errors.New("it has yet to be recovered")
	} else if !hasLostWrites(old, present) {
		return nil
	}
	return h.KeepAsFork(id, dir)
}

// KeepAsFork does that whatever the replica has, as for a group that has no nodes any more.
func (h *Host) KeepAsFork(id ID, dir string) error {
	s := h.ensure(id)
	return s.awaitJob(func() error {
		f := s.newFork(SetAside)
		if err := h.opts.FS.Rename(dir, h.forkPath(f)); err != nil {
			return fmt.Errorf("keep a former replica: %w", err)
		}
		s.mu.Lock()
		s.noteSetAside(f)
		s.mu.Unlock()
		return h.opts.FS.SyncDir(h.opts.Dir)
	})
}
