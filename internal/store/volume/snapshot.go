package volume

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"tidewell/internal/store/volume/cow"
)

// A snapshot stream is a series of frames: a little-endian 32-bit length, then
// that many bytes, which end in their xxh3. The first frame holds the version,
// the index and the last inode number. The next are batches that build the
// volume from nothing. The last holds the count of those, after a zero byte.
const (
	snapshotVersion     = 1
	snapshotHeaderBytes = 1 + 8 + 8
	sumBytes            = 8
)

var (
	errBadSnapshot = errors.New("damaged snapshot stream")
	errRevoked     = errors.New("the files changed so much meanwhile that the disk had no room left for their old content")
)

func appendSum(b []byte) []byte { return binary.LittleEndian.AppendUint64(b, xxh3.Hash(b)) }

// cutSum returns b without the checksum that appendSum added, and whether that matches.
func cutSum(b []byte) ([]byte, bool) {
	if len(b) < sumBytes {
		return nil, false
	}
	body := b[:len(b)-sumBytes]
	return body, xxh3.Hash(body) == binary.LittleEndian.Uint64(b[len(body):])
}

// Snapshot is a volume as of one index.
type Snapshot struct {
	store *Store
	state *state
	pin   *cow.Pin

	points []point
	slots  cow.Set // of the state, without the points

	missing map[cow.Pointer]error // if set, keeps the blocks that could not be healed, since each try takes seconds
}

// Snapshot pins the present state and the points; Apply may go on while it is streamed.
func (s *Store) Snapshot() (*Snapshot, error) {
	snap := &Snapshot{store: s, state: newState(nil, summary{}), pin: &cow.Pin{}}
	err := s.change(func(st *state) error {
		if st.file == nil {
			return nil
		}
		flushed, err := st.flush()
		if err != nil {
			return err
		}
		snap.state, snap.pin, snap.slots = newState(st.file, flushed), st.file.Pin(), st.file.Live()
		snap.state.history = st.history
		snap.points, err = st.history.list()
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("snapshot volume: %w", err)
	}
	return snap, nil
}

// Close releases the snapshot.
func (s *Snapshot) Close() error {
	_ = s.store.view(func(*state) error { // a closed store has nothing to release
		if s.state.file != nil {
			s.state.file.Unpin(s.pin)
		}
		return nil
	})
	return nil
}

// report is the Store's, but knows that the blocks of a revoked snapshot only look damaged.
func (s *Snapshot) report(err error) error {
	if s.pin.Revoked() {
		return errRevoked
	}
	return s.store.report(err)
}

// frameWriter packs operations into frames. Its first error sticks.
type frameWriter struct {
	w       io.Writer
	scratch []byte // for one run of blocks
	batch   []byte
	batches uint64
	written int64
	err     error
}

func (f *frameWriter) frame(body []byte) {
	if f.err != nil {
		return
	}
	body = appendSum(body)
	var n int
	n, f.err = f.w.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...))
	f.written += int64(n)
}

func (f *frameWriter) add(o op) {
	if f.batch = appendOp(f.batch, o); len(f.batch) >= fullBatchBytes {
		f.endBatch()
	}
}

func (f *frameWriter) endBatch() {
	if len(f.batch) > 0 {
		f.frame(f.batch)
		f.batch = f.batch[:0]
		f.batches++
	}
}

// WriteTo streams the snapshot. The stream marks its own end.
func (s *Snapshot) WriteTo(w io.Writer) (int64, error) {
	if s.hasHistory() {
		return s.writeHistory(w, 0)
	}
	return s.stream(w, snapshotVersion, s.writeAll)
}

func (s *Snapshot) writeAll(out *frameWriter) error {
	return s.state.file.Tree(s.state.Table).Walk(s.eachInode(func(number uint64, n *inode) error {
		if n.mode == 0 {
			return nil
		}
		if out.add(op{kind: opAttr, inode: number, attr: n.attr}); n.isDir() {
			return out.addNames(number, n)
		}
		return n.content.Walk(s.blockWriter(out, number))
	}))
}

// stream writes the first frame and the last, and has body write those between.
func (s *Snapshot) stream(w io.Writer, version byte, body func(*frameWriter) error) (int64, error) {
	le, out := binary.LittleEndian, &frameWriter{w: w}
	out.frame(le.AppendUint64(le.AppendUint64([]byte{version}, s.state.Index), s.state.LastInode))
	err := body(out)
	if err == nil {
		out.endBatch()
		out.frame(le.AppendUint64([]byte{0}, out.batches))
		err = out.err
	}
	if err != nil {
		return out.written, fmt.Errorf("stream volume: %w", s.report(err))
	}
	return out.written, nil
}

// eachInode returns a visitor of the inode table's blocks.
func (s *Snapshot) eachInode(visit func(number uint64, n *inode) error) func(uint64, []cow.Pointer) error {
	return func(first uint64, pointers []cow.Pointer) error {
		defer s.state.unload()
		for i, p := range pointers {
			for j := uint64(0); p.Slot != 0 && j < inodesPerBlock; j++ {
				number := (first+uint64(i))*inodesPerBlock + j
				n, err := s.state.inode(number)
				if err == nil {
					err = visit(number, n)
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	}
}

func (f *frameWriter) addNames(number uint64, dir *inode) error {
	names, err := dir.listing()
	for name, e := range names {
		f.add(op{kind: opEntry, inode: number, entry: e, bytes: []byte(name)})
	}
	return err
}

// blockWriter returns a visitor of a file's blocks.
func (s *Snapshot) blockWriter(out *frameWriter, number uint64) func(uint64, []cow.Pointer) error {
	return func(first uint64, pointers []cow.Pointer) error {
		if size := len(pointers) * blockBytes; size > len(out.scratch) {
			out.scratch = make([]byte, size)
		}
		if err := s.readBlocks(context.Background(), number, first, pointers, out.scratch); err != nil {
			return err
		}
		for i, p := range pointers {
			if !p.IsHole() {
				out.add(op{kind: opBlock, inode: number, block: first + uint64(i), bytes: trimZeros(out.scratch[i*blockBytes:][:blockBytes])})
			}
		}
		return out.err
	}
}

// readBlocks fills dst with a file's blocks from first on, and heals those that are damaged.
func (s *Snapshot) readBlocks(ctx context.Context, number, first uint64, pointers []cow.Pointer, dst []byte) error {
	damaged, err := s.state.file.Read(pointers, dst)
	if s.pin.Revoked() {
		return errRevoked
	}
	for j := 0; j < len(damaged) && err == nil; j++ {
		i := damaged[j]
		if err = s.missing[pointers[i]]; err == nil {
			err = s.store.heal(ctx, number, first+uint64(i), pointers[i], dst[i*blockBytes:][:blockBytes], s.stillPinned)
		}
		if s.missing != nil {
			s.missing[pointers[i]] = err
		} else {
			err = s.store.report(err)
		}
	}
	return err
}

func (s *Snapshot) stillPinned(now *state) (bool, error) {
	return now.file == s.state.file && !s.pin.Revoked(), nil
}
