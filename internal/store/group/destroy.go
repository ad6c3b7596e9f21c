package group

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"tidewell/internal/damage"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/wal"
	"tidewell/internal/store/group/wire"
)

// A destruction ends one history: that of the replica which gave the order, whose status is called the ending.
// Replicas that have forgotten the order may have gone on in another, and are set aside.

// Discard destroys this node's replica, if it has one, without waiting for a quorum. The other
// members follow when they can be reached, whatever their history.
func (h *Host) Discard(id ID) error {
	s := h.find(id)
	if s == nil || !s.holds() {
		return nil
	}
	return annotate("discard group "+string(id), s.awaitJob(func() error { return s.destroy(nil) }))
}

// IsDestroyed reports whether this node has the marker of a group's destruction.
func (h *Host) IsDestroyed(id ID) bool {
	s := h.find(id)
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.destroyed
}

// readEnding returns only the bound, if any, of a marker that is empty or damaged.
func (h *Host) readEnding(name string) (*wire.Status, error) {
	var ending *wire.Status
	if err := h.readMarker(filepath.Join(h.opts.Dir, name), destroyedFormat, &ending); damage.Unsure(err) {
		return nil, err
	}
	var day int64
	var bound wal.Position
	_, stamp, _ := strings.Cut(name, destroyedSuffix)
	if _, err := fmt.Sscanf(stamp, ".%d"+boundLayout, &day, &bound.Term, &bound.Index); err == nil && ending == nil {
		ending = &wire.Status{Bound: &bound}
	}
	return ending, nil
}

// The functions below are jobs.

// destroy ends the group on this node, and has the other members told.
func (s *slot) destroy(ending *wire.Status) error {
	_ = s.readStatus() // for the members; the group goes even if they cannot be read
	s.mu.Lock()
	status, _ := s.status()
	done, defies := s.destroyed, s.defies(ending)
	if !defies {
		s.stop(ErrUnknown) // before it takes another entry
	}
	s.mu.Unlock()
	if defies {
		s.host.checks.add(s.id) // a quorum may have obeyed
		return nil
	}
	if !done {
		err := s.outlive(ending)
		if err == nil {
			err = s.markDestroyed(ending)
		}
		if err != nil {
			return fmt.Errorf("destroy replica: %w", err)
		}
		s.mu.Lock()
		s.destroyed, s.ending = true, ending
		s.stored = &wire.Status{Members: status.Members}
		s.mu.Unlock()
		s.host.checks.add(s.id, status.Members.All()...)
	}
	return errors.Join(s.discard(), s.dropTails())
}

// outlive sets the replica aside if it has writes of another history.
func (s *slot) outlive(ending *wire.Status) error {
	if ending == nil {
		return nil
	}
	s.halt(ErrUnknown)
	own, err := wal.Read(s.host.opts.FS, s.path(""))
	if damage.Unsure(err) {
		return err
	} else if err == nil && own.Lineage().Forked(ending.Lineage()) {
		return s.spare(own, *ending)
	}
	return nil
}

// markDestroyed puts the day in the name, and can do without the ending, since a full disk takes only an empty file.
func (s *slot) markDestroyed(ending *wire.Status) error {
	path := s.path(fmt.Sprint(destroyedSuffix, ".", s.host.today()))
	if ending != nil && ending.Bound != nil {
		path += fmt.Sprintf(boundLayout, ending.Bound.Term, ending.Bound.Index)
	}
	if marker, err := destroyedFormat.Encode(ending); err == nil && disk.WriteFile(s.host.opts.FS, path, marker) == nil {
		return nil
	}
	return s.mark(path)
}
