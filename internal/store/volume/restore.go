package volume

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"tidewell/internal/store/volume/cow"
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

type header struct {
	index, lastInode uint64
	inSections       bool
}

// readHeader takes the given version, or historyVersion.
func readHeader(r io.Reader, version byte) (header, error) {
	frame, err := readFrame(r)
	if err != nil {
		return header{}, err
	}
	if frame[0] != version && frame[0] != historyVersion || len(frame) != snapshotHeaderBytes {
		return header{}, fmt.Errorf("stream version %d, but this program reads %d and %d", frame[0], version, historyVersion)
	}
	return header{binary.LittleEndian.Uint64(frame[1:]), binary.LittleEndian.Uint64(frame[9:]), frame[0] == historyVersion}, nil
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

// keepingUp has what take stores go to the disk as it comes, and not all at once in the end.
func keepingUp(file *cow.File, take func(frame []byte) error) func([]byte) error {
	return func(frame []byte) error {
		file.KeepUp()
		return take(frame)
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
func (st *state) receive(r io.Reader) error {
	h, err := readHeader(r, snapshotVersion)
	if err != nil {
		return err
	}
	if !h.inSections {
		st.Index, st.file.Now, st.LastInode = h.index, uint32(h.index), h.lastInode
		return readBody(r, keepingUp(st.file, st.applyFrame))
	}
	var sections historyReader
	err = readBody(r, keepingUp(st.file, func(frame []byte) error { return sections.take(st, frame) }))
	return cmp.Or(err, sections.end(st, h.index))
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
	next, err := createState(s.dir, old.Generation^1, s.opts)
	if err != nil {
		return err
	}
	var c checkpoint
	var durable func()
	if err = next.receive(r); err == nil {
		c, durable, err = next.freeze()
	}
	if err != nil {
		return errors.Join(err, next.file.Close(), removeGeneration(s.dir, next.Generation))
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
	_ = removeGeneration(s.dir, old.Generation) // or else at the next restore
	return nil
}
