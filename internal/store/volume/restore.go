package volume

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
)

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

func readHeader(r io.Reader, version byte) (index, lastInode uint64, err error) {
	header, err := readFrame(r)
	if err != nil {
		return 0, 0, err
	}
	if header[0] != version || len(header) != snapshotHeaderBytes {
		return 0, 0, fmt.Errorf("stream version %d, but this program reads %d", header[0], version)
	}
	return binary.LittleEndian.Uint64(header[1:]), binary.LittleEndian.Uint64(header[9:]), nil
}

// readBody passes on each frame after the header, up to the stream's end.
func readBody(r io.Reader, take func(frame []byte) error) error {
	for batches := uint64(0); ; batches++ {
		frame, err := readFrame(r)
		if err != nil {
			return err
		}
		if frame[0] == 0 {
			if len(frame) != 1+8 || binary.LittleEndian.Uint64(frame[1:]) != batches {
				return errBadSnapshot
			}
			return nil
		}
		if err := take(frame); err != nil {
			return err
		}
	}
}

func (st *state) applyFrame(frame []byte) error {
	ops, err := decodeBatch(frame)
	if err != nil {
		return err
	}
	return st.apply(ops)
}

// receive builds a snapshot in the empty state st.
func (st *state) receive(r io.Reader) (err error) {
	if st.Index, st.LastInode, err = readHeader(r, snapshotVersion); err != nil {
		return err
	}
	st.file.Now = uint32(st.Index)
	return readBody(r, st.applyFrame)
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
