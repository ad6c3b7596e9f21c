package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"tidewell/internal/store/statefile"
	"tidewell/internal/store/volume/cow"
)

// A diff is framed like a snapshot, and brings a replica from any index within its period to the
// end of it. Every block says when it was born, so the cost is that of what changed. Among its
// batches are frames of holes: holesMark, then an inode and a stretch of blocks as varints.
const (
	diffVersion = 2
	holesMark   = 0xff
	tableInode  = 0 // stands for the inode table
)

// Diff is what has changed in a snapshot since an earlier index.
type Diff struct {
	*Snapshot
	since uint64
}

// Diff is Snapshot for a replica that has all batches up to since. It fails with
// errors.ErrUnsupported if the blocks' dates do not reach back that far, and no point can stand in.
func (s *Store) Diff(since uint64) (Diff, error) {
	snap, err := s.Snapshot()
	if err != nil {
		return Diff{}, err
	}
	since = min(since, snap.state.Index)
	if len(snap.points) == 0 && !snap.state.datesReach(since) {
		return Diff{}, errors.Join(errors.ErrUnsupported, snap.Close())
	}
	return Diff{snap, since}, nil
}

// datesReach reports whether the blocks' dates tell all that has changed after an index.
func (s summary) datesReach(since uint64) bool {
	return since >= max(s.Undated, s.Rewound) && s.Index-since <= math.MaxUint32
}

func (s summary) periodFrom(since uint64) cow.Period {
	return cow.Period{Since: uint32(since), Until: uint32(s.Index)}
}

// WriteTo streams the diff. The stream marks its own end.
func (d Diff) WriteTo(w io.Writer) (int64, error) {
	if d.hasHistory() {
		return d.writeHistory(w, d.since)
	}
	return d.stream(w, diffVersion, func(out *frameWriter) error {
		return d.writeChanges(out, baseline{period: d.state.periodFrom(d.since)})
	})
}

// baseline is cow.Baseline for a whole volume.
type baseline struct {
	state  *state
	period cow.Period
}

// eachChangedInode visits those that may differ, with the baseline of their content, and the holes of the table.
func (s *Snapshot) eachChangedInode(base baseline, holes func(from, to uint64) error, visit func(uint64, *inode, cow.Baseline) error) error {
	st, table := s.state, cow.Baseline{Period: base.period}
	if base.state != nil {
		table.Tree = st.file.Tree(base.state.Table)
	}
	return st.file.Tree(st.Table).Diff(table, s.eachInode(func(number uint64, n *inode) error {
		if number == 0 || number > st.LastInode {
			return nil
		} else if base.state == nil {
			return visit(number, n, cow.Baseline{Period: base.period})
		}
		if len(base.state.inodes) > maxLoadedInodes {
			base.state.unload()
		}
		before, err := base.state.inode(number)
		if err != nil {
			return err
		}
		return visit(number, n, cow.Baseline{Tree: before.content})
	}), holes)
}

func (s *Snapshot) writeChanges(out *frameWriter, base baseline) error {
	return s.eachChangedInode(base, out.holeWriter(tableInode), func(number uint64, n *inode, before cow.Baseline) error {
		changed, err := n.content.Changed(before)
		if err != nil {
			return err
		}
		relisted := n.isDir() && changed
		if n.mode == 0 || relisted {
			out.add(op{kind: opFree, inode: number})
		}
		if n.mode != 0 {
			out.add(op{kind: opAttr, inode: number, attr: n.attr})
		}
		if relisted {
			return out.addNames(number, n)
		} else if n.mode == 0 || n.isDir() {
			return nil
		}
		return n.content.Diff(before, s.blockWriter(out, number), out.holeWriter(number))
	})
}

func (f *frameWriter) holeWriter(number uint64) func(from, to uint64) error {
	return func(from, to uint64) error {
		f.mark(holesMark, number, from, to)
		return f.err
	}
}

// Patch applies a diff whose period includes this store's index, or skips one that it is past. It
// reads no byte beyond the diff's end. No checkpoint holds a part of it, and after an error
// the Store must be opened again. Nothing else may be applied meanwhile.
func (s *Store) Patch(r io.Reader) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	h, err := readHeader(r, diffVersion)
	if err == nil {
		err = s.patch(r, h)
	}
	if err != nil {
		s.abandon(err)
		return fmt.Errorf("patch volume: %w", err)
	}
	return nil
}

// abandon ends the use of the store, and gives the disk back all that was written since its checkpoint.
func (s *Store) abandon(cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(s.broken, os.ErrClosed) { // the folder may be another Store's by now
		return
	}
	s.broken = cmp.Or(s.broken, cause)
	if s.state.file == nil || statefile.SyncDir(s.dir) != nil { // an earlier checkpoint may yet be the one that counts
		return
	}
	s.state.file.RevokePins()
	if saved, err := loadState(s.dir, Options{}); err == nil && saved.file != nil {
		saved.file.Trim()
		_ = saved.file.Close()
	}
}

func (s *Store) patch(r io.Reader, h header) error {
	had := s.Index()
	if h.index <= had {
		return readBody(r, func([]byte) error { return nil })
	}
	sections, take := &historyReader{}, (*state).applyChange
	var file *cow.File
	err := s.advance(h.index, func(st *state) error {
		if file = st.file; h.inSections {
			st.Index, take = had, sections.take // each moves it on
			return nil
		}
		st.LastInode = max(st.LastInode, h.lastInode)
		_, err := st.flush() // so that the table shows every inode
		return errors.Join(err, st.retain(nil))
	})
	if err != nil {
		return err
	}
	err = readBody(r, keepingUp(file, func(frame []byte) error {
		return s.change(func(st *state) error { return take(st, frame) })
	}))
	return s.change(func(st *state) error { return cmp.Or(err, sections.end(st, h.index)) })
}

func (st *state) applyChange(frame []byte) error {
	if frame[0] == holesMark {
		return st.applyHoles(frame[1:])
	}
	return st.applyFrame(frame)
}

func (st *state) applyHoles(fields []byte) error {
	d := decoder{rest: fields}
	number, from, to := d.number(maxInodes-1), d.number(cow.MaxBlocks), d.number(cow.MaxBlocks)
	if d.bad || len(d.rest) > 0 {
		return errBadSnapshot
	}
	if number == tableInode {
		return st.freeInodes(from, to)
	}
	n, err := st.inode(number)
	if err != nil {
		return err
	}
	defer st.edit(number, n)()
	return n.content.Punch(from, to)
}

// freeInodes empties the blocks of the inode table in [from, to).
func (st *state) freeInodes(from, to uint64) error {
	for block := from; block < to && block <= st.LastInode/inodesPerBlock; block++ {
		p, err := st.table.Find(block)
		for number := block * inodesPerBlock; err == nil && p.Slot != 0 && number < (block+1)*inodesPerBlock; number++ {
			if number > rootInode && number <= st.LastInode {
				err = st.applyOne(op{kind: opFree, inode: number})
			}
		}
		if err != nil {
			return err
		}
	}
	return st.table.Punch(from, to)
}
