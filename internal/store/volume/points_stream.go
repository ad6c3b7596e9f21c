package volume

import (
	"encoding/binary"
	"io"
	"math"

	"tidewell/internal/store/volume/cow"
)

// The snapshot or diff of a volume that has points, or was ever rewound, has a section for each point that
// the receiver may lack, and one for the present. Each is the body of a diff between two frames of varints:
//
//	sectionMark  index, last inode, last rewind, base    the base is a point, or the index itself for "as it is"
//	retainMark   the indexes of all points               see Retain
const (
	historyVersion = 3
	sectionMark    = 0xfe
	retainMark     = 0xfd
)

func (s *Snapshot) hasHistory() bool { return len(s.points) > 0 || s.state.Rewound > 0 }

// of returns a view of one of the snapshot's points, under the same pin.
func (s *Snapshot) of(p point) *Snapshot {
	p.Summary.Rewound = 0
	return &Snapshot{store: s.store, state: newState(s.state.file, p.Summary), pin: s.pin, missing: s.missing}
}

// writeHistory streams all after since.
func (s *Snapshot) writeHistory(w io.Writer, since uint64) (int64, error) {
	return s.stream(w, historyVersion, func(out *frameWriter) error {
		for i, p := range append(s.points[:len(s.points):len(s.points)], point{Summary: s.state.summary}) {
			if p.Summary.Index <= since {
				continue
			}
			if err := s.writeSection(out, p, s.points[:i], since); err != nil {
				return err
			}
			out.mark(retainMark, indexesOf(s.points)...)
			since = p.Summary.Index
		}
		return out.err
	})
}

// writeSection takes a receiver that is anywhere from since on to p.
func (s *Snapshot) writeSection(out *frameWriter, p point, earlier []point, since uint64) error {
	at, view := p.Summary, s.of(p)
	if since > 0 && at.datesReach(since) {
		out.mark(sectionMark, at.Index, at.LastInode, at.Rewound, at.Index)
		return view.writeChanges(out, baseline{period: at.periodFrom(since)})
	}
	base, err := s.nearest(p, earlier)
	if err != nil {
		return err
	}
	if out.mark(sectionMark, at.Index, at.LastInode, at.Rewound, base.Summary.Index); base.Summary.Index == 0 {
		return view.writeAll(out)
	}
	return view.writeChanges(out, baseline{state: s.of(base).state})
}

// nearest returns the point that has most of p's blocks, so that the copy shares them too.
func (s *Snapshot) nearest(p point, among []point) (best point, err error) {
	wanted, least := s.slots, int64(math.MaxInt64)
	if p.Reach != nil {
		wanted, err = s.state.file.Needed(p.Reach)
	}
	for i := 0; i < len(among) && err == nil; i++ {
		var has cow.Set
		has, err = s.state.file.Needed(among[i].Reach)
		if lacks := wanted.BytesBeyond(has); lacks <= least {
			best, least = among[i], lacks
		}
	}
	return best, err
}

// mark writes a frame that is no batch.
func (f *frameWriter) mark(kind byte, fields ...uint64) {
	f.endBatch()
	f.batch = append(f.batch, kind)
	for _, field := range fields {
		f.batch = binary.AppendUvarint(f.batch, field)
	}
	f.endBatch()
}

// historyReader applies the frames of such a stream, but for the sections that the volume is past.
type historyReader struct{ open, skipping bool }

func (h *historyReader) take(st *state, frame []byte) error {
	begins := frame[0] == sectionMark
	if begins == h.open {
		return errBadSnapshot
	}
	h.open = frame[0] != retainMark
	switch d := (decoder{rest: frame[1:]}); {
	case begins:
		index, lastInode, rewound, base := d.number(math.MaxUint64), d.number(maxInodes-1), d.number(math.MaxUint64), d.number(math.MaxUint64)
		if d.bad {
			return errBadSnapshot
		} else if h.skipping = index <= st.Index; h.skipping {
			return nil
		}
		st.Index, st.file.Now, st.LastInode, st.Rewound = index, uint32(index), max(st.LastInode, lastInode), rewound
		if base != index {
			return st.revive(base)
		}
		_, err := st.flush() // so that the table shows every inode
		return err
	case h.skipping:
		return nil
	case frame[0] == retainMark:
		var keep []uint64
		for len(d.rest) > 0 {
			keep = append(keep, d.number(math.MaxUint64))
		}
		if d.bad {
			return errBadSnapshot
		}
		return st.retain(keep)
	}
	return st.applyChange(frame)
}

// end checks that the stream has led to the index of its header.
func (h *historyReader) end(st *state, index uint64) error {
	if h.open || st.Index != index {
		return errBadSnapshot
	}
	return nil
}
