package volume

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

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

var errBadSnapshot = errors.New("damaged snapshot stream")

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
	unpin func()
}

// Snapshot pins the present state; Apply may go on while it is streamed.
func (s *Store) Snapshot() (*Snapshot, error) {
	snap := &Snapshot{store: s, state: newState(nil, summary{}), unpin: func() {}}
	err := s.change(func(st *state) error {
		if st.file == nil {
			return nil
		}
		flushed, err := st.flush()
		snap.state, snap.unpin = newState(st.file, flushed), sync.OnceFunc(st.file.Pin())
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
		s.unpin()
		return nil
	})
	return nil
}

// frameWriter packs operations into frames. Its first error sticks.
type frameWriter struct {
	w       io.Writer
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
	le, st, out := binary.LittleEndian, s.state, &frameWriter{w: w}
	out.frame(le.AppendUint64(le.AppendUint64([]byte{snapshotVersion}, st.Index), st.LastInode))
	scratch := make([]byte, fullBatchBytes)
	err := st.file.Tree(st.Table).Walk(func(first uint64, pointers []cow.Pointer) error {
		defer st.unload()
		for i, p := range pointers {
			for j := uint64(0); p.Slot != 0 && j < inodesPerBlock; j++ {
				if err := s.writeInode(out, (first+uint64(i))*inodesPerBlock+j, scratch); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err == nil {
		out.endBatch()
		out.frame(le.AppendUint64([]byte{0}, out.batches))
		err = out.err
	}
	if err != nil {
		return out.written, fmt.Errorf("stream volume: %w", s.store.report(err))
	}
	return out.written, nil
}

func (s *Snapshot) writeInode(out *frameWriter, number uint64, scratch []byte) error {
	n, err := s.state.inode(number)
	if err != nil || n.mode == 0 {
		return err
	}
	out.add(op{kind: opAttr, inode: number, attr: n.attr})
	if n.isDir() {
		names, err := n.listing()
		for name, e := range names {
			out.add(op{kind: opEntry, inode: number, entry: e, bytes: []byte(name)})
		}
		return err
	}
	return n.content.Walk(func(first uint64, pointers []cow.Pointer) error {
		block := func(i int) []byte { return scratch[i*blockBytes : (i+1)*blockBytes] }
		damaged, err := s.state.file.Read(pointers, scratch)
		for j := 0; j < len(damaged) && err == nil; j++ {
			i := damaged[j]
			err = s.store.heal(context.Background(), number, first+uint64(i), pointers[i], block(i))
		}
		if err != nil {
			return err
		}
		for i, p := range pointers {
			if p.Slot != 0 {
				out.add(op{kind: opBlock, inode: number, block: first + uint64(i), bytes: trimZeros(block(i))})
			}
		}
		return out.err
	})
}

func readFrame(r io.Reader) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return nil, fmt.Errorf("read frame: %w", err)
	}
	if size <= sumBytes || size > maxBatchBytes {
		return nil, errBadSnapshot
	}
	frame := make([]byte, size)
	if _, err := io.ReadFull(r, frame); err != nil {
		return nil, fmt.Errorf("read frame: %w", err)
	}
	body, intact := cutSum(frame)
	if !intact {
		return nil, errBadSnapshot
	}
	return body, nil
}

// receive builds a snapshot in the empty state st.
func (st *state) receive(r io.Reader) error {
	le := binary.LittleEndian
	header, err := readFrame(r)
	if err != nil {
		return err
	}
	if header[0] != snapshotVersion || len(header) != snapshotHeaderBytes {
		return fmt.Errorf("snapshot version %d, but this program reads %d", header[0], snapshotVersion)
	}
	st.Index, st.LastInode = le.Uint64(header[1:]), le.Uint64(header[9:])
	for batches := uint64(0); ; batches++ {
		frame, err := readFrame(r)
		if err != nil {
			return err
		}
		if frame[0] == 0 {
			if len(frame) != 1+8 || le.Uint64(frame[1:]) != batches {
				return errBadSnapshot
			}
			return nil
		}
		ops, err := decodeBatch(frame)
		if err != nil {
			return err
		}
		if err := st.apply(ops); err != nil {
			return err
		}
	}
}

// Restore durably replaces the store by a snapshot, and leaves it as it was if
// the stream is bad. It reads no byte past the snapshot's end. Abort any mount first.
func (s *Store) Restore(r io.Reader) error {
	if err := s.restore(r); err != nil {
		return fmt.Errorf("restore volume: %w", err)
	}
	return nil
}

func (s *Store) restore(r io.Reader) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	old, broken := s.state, s.broken
	s.mu.Unlock()
	if broken != nil && !errors.Is(broken, ErrCorrupt) {
		return broken
	}
	// Two names take turns, so an interrupted restore leaves at most one stray file.
	next, err := createState(s.dir, old.Generation^1, s.opts.Reads)
	if err != nil {
		return err
	}
	var c checkpoint
	var durable func()
	if err = next.receive(r); err == nil {
		c, durable, err = next.freeze()
	}
	if err != nil {
		return errors.Join(err, next.file.Close(), os.Remove(blocksPath(s.dir, next.Generation)))
	}
	err = c.write(s.dir, next.file)
	durable()
	next.unload()

	s.mu.Lock()
	defer s.mu.Unlock()
	if old = s.state; old.file != nil {
		_ = old.file.Close()
	}
	s.state, s.savedIndex, s.broken = next, next.Index, err
	if err != nil {
		return err // either checkpoint may be on the disk, so both block files stay
	}
	_ = os.Remove(blocksPath(s.dir, old.Generation)) // an empty store has none
	return nil
}
