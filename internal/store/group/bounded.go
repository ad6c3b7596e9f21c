package group

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// A group on full disks cannot commit its own end. Its destruction then has a bound, and no replica whose
// log has passed that obeys. So either a quorum obeys, and the rest follow whatever they have. Or a quorum
// commits an entry beyond the bound, and those that obeyed take a copy again. Quorums meet, so never both.

// boundLayout ends the name of a marker, which may have to be empty.
const boundLayout = ".%d.%d"

// Furthest returns the end of the best log among the members that answer.
func (h *Host) Furthest(ctx context.Context, id ID) (last wal.Position, _ error) {
	s := h.find(id)
	if s == nil {
		return last, ErrUnknown
	}
	own, err := s.awaitStatus()
	if err != nil {
		return last, err
	}
	got, err := s.ask(ctx, own, own.Members.All(), nil)
	for _, status := range got {
		if last.Before(status.Last) {
			last = status.Last
		}
	}
	return last, err
}

// DestroyUpTo is Destroy, unless the group commits an entry after bound. After a failure either may yet happen.
func (h *Host) DestroyUpTo(ctx context.Context, id ID, bound wal.Position) error {
	return h.destroy(ctx, id, &bound)
}

// defies reports whether the replica has gone on since an order, or has left the group. The caller holds s.mu.
func (s *slot) defies(ending *wire.Status) bool {
	if ending == nil || ending.Bound == nil || s.destroyed {
		return false
	}
	status, known := s.status()
	return !known || status.Removed || ending.Bound.Before(status.Last)
}

// hearSurvivor takes the destruction back if another replica shows that it has failed.
func (s *slot) hearSurvivor(other *wire.Status) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ending := s.ending
	if !s.destroyed || ending == nil || ending.Bound == nil || other.Presence != wire.Held || len(s.jobs) > 0 {
		return
	}
	if ending.Bound.Before(other.Last) && other.Commit >= min(other.Last.Index, ending.Bound.Index+1) {
		s.enqueue(func() error { return s.reprieve(other.Members) })
	}
}

// reprieve is the job that leaves this node as one whose replica has moved away.
func (s *slot) reprieve(members wal.Members) error {
	fsys, dir := s.host.opts.FS, s.host.opts.Dir
	names, err := fsys.List(dir)
	err = errors.Join(err, s.discard(), s.markRemoved(members))
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, string(s.id)+destroyedSuffix) {
			err = errors.Join(fsys.RemoveAll(filepath.Join(dir, name)), fsys.SyncDir(dir))
		}
	}
	if err != nil {
		return fmt.Errorf("take back a destruction: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.destroyed, s.ending, s.stored = false, nil, nil
	return nil
}

// finalEnding reports whether a quorum is destroyed, and returns its order without a bound.
func (r reports) finalEnding(members wal.Members) (ending *wire.Status, final bool) {
	for _, id := range r.nodes() {
		if theirs := r[id].Ending; theirs != nil {
			ending = new(*theirs)
			ending.Bound = nil
		}
	}
	return ending, ending != nil && members.Quorum(func(id peer.ID) bool { return r[id].Presence == wire.Destroyed })
}
