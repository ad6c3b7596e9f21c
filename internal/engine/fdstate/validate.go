package fdstate

import (
	"errors"
	"fmt"
	"slices"
)

const maxDescriptor = 1 << 20

// validate checks that a State can be planned without a bad index, and returns
// its highest descriptor. Whether the calls make sense is the kernel's to say.
func (s *State) validate() (highest int, err error) {
	if s.Version != stateVersion {
		return 0, fmt.Errorf("format version %d is not %d", s.Version, stateVersion)
	}
	used := make([]bool, len(s.Descriptions))
	for _, t := range s.Tables {
		previous := -1
		for _, fd := range t.FDs {
			if fd.Number <= previous || fd.Number >= maxDescriptor || !within(fd.Description, s.Descriptions) {
				return 0, fmt.Errorf("bad descriptor %d in process %d", fd.Number, t.NSPID)
			}
			used[fd.Description], previous, highest = true, fd.Number, max(highest, fd.Number)
		}
	}
	if slices.Contains(used, false) {
		return 0, errors.New("a description has no descriptor")
	}
	for i := range s.Descriptions {
		d := &s.Descriptions[i]
		if !s.complete(d) {
			return 0, fmt.Errorf("bad description %d of kind %d", i, d.Kind)
		}
		for _, w := range d.Watches {
			if w.Number < 0 || w.Number >= maxDescriptor || !within(w.Description, s.Descriptions) {
				return 0, fmt.Errorf("bad epoll watch %d", w.Number)
			}
			highest = max(highest, w.Number)
		}
	}
	return highest, errors.Join(s.IPC.validate(), s.validateInodes())
}

func (s *State) complete(d *description) bool {
	switch d.Kind {
	case kindObject:
		return within(d.Index, s.Objects)
	case kindPipe:
		return within(d.Index, s.Pipes)
	case kindExternal:
		return within(d.Index, s.Externals)
	case kindTimerFD:
		return d.Timer != nil
	case kindUDP:
		return d.UDP != nil && d.UDP.Local.IsValid()
	case kindUnix:
		if d.Unix == nil || d.Unix.Peer < 0 {
			return d.Unix != nil
		}
		return within(d.Unix.Peer, s.Descriptions) && s.Descriptions[d.Unix.Peer].Unix != nil
	}
	return d.Kind >= kindPath && d.Kind <= kindUDP
}

// validate is strict, since these objects are made outside the sandbox.
func (ipc *sysV) validate() error {
	for _, s := range ipc.Segments {
		size := s.Content.SizeBytes
		outside := func(e extent) bool { return e.Offset < 0 || e.Offset > size-int64(len(e.Data)) }
		if size <= 0 || size > maxContentBytes || slices.ContainsFunc(s.Content.Extents, outside) {
			return fmt.Errorf("bad System V segment %d", s.Identity.ID)
		}
	}
	for _, q := range ipc.Queues {
		if slices.ContainsFunc(q.Messages, func(m []byte) bool { return len(m) < messageTypeSize }) {
			return fmt.Errorf("bad message in System V queue %d", q.Identity.ID)
		}
	}
	return nil
}

func within[T any](index int, list []T) bool { return index >= 0 && index < len(list) }
