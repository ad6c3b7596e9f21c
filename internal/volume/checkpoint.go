package volume

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"

	"tidewell/internal/volume/cow"
)

const (
	checkpointName    = "checkpoint"
	checkpointMagic   = "TWVC"
	checkpointVersion = 1
	sumBytes          = 8
	maxLoadedInodes   = 8192 // more than this are dropped from memory at a checkpoint
)

type checkpoint struct {
	Summary summary   `cbor:"1,keyasint"`
	Space   cow.Space `cbor:"2,keyasint"`
}

func appendSum(b []byte) []byte { return binary.LittleEndian.AppendUint64(b, xxh3.Hash(b)) }

// cutSum returns b without the checksum that appendSum added, and whether that matches.
func cutSum(b []byte) ([]byte, bool) {
	if len(b) < sumBytes {
		return nil, false
	}
	body := b[:len(b)-sumBytes]
	return body, xxh3.Hash(body) == binary.LittleEndian.Uint64(b[len(body):])
}

func decodeCheckpoint(stored []byte) (c checkpoint, err error) {
	body, intact := cutSum(stored)
	body, known := bytes.CutPrefix(body, []byte(checkpointMagic))
	if !intact || !known || len(body) == 0 {
		return c, ErrCorrupt
	}
	if body[0] != checkpointVersion {
		return c, fmt.Errorf("format version %d, but this program reads %d: run a newer tidewell", body[0], checkpointVersion)
	}
	if err := cbor.Unmarshal(body[1:], &c); err != nil {
		return c, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return c, nil
}

func blocksPath(dir string, generation uint64) string {
	return filepath.Join(dir, fmt.Sprintf("blocks.%d", generation))
}

// loadState opens the state of dir's checkpoint, or an empty one.
func loadState(dir string) (*state, error) {
	stored, err := os.ReadFile(filepath.Join(dir, checkpointName))
	if errors.Is(err, fs.ErrNotExist) {
		return newState(nil, summary{}), nil
	} else if err != nil {
		return nil, err
	}
	c, err := decodeCheckpoint(stored)
	if err != nil {
		return nil, fmt.Errorf("read checkpoint: %w", err)
	}
	file, err := os.OpenFile(blocksPath(dir, c.Summary.Generation), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return nil, err
	}
	return newState(cow.NewFile(file, c.Space), c.Summary), nil
}

// createState makes an empty state that no checkpoint names yet.
func createState(dir string, generation uint64) (*state, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(blocksPath(dir, generation), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(syncDir(dir), syncDir(filepath.Dir(dir))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return newState(cow.NewFile(file, cow.Space{}), summary{Generation: generation}), nil
}

// freeze flushes s and returns the checkpoint to write, and what to call after that.
func (s *state) freeze() (c checkpoint, durable func(), err error) {
	if c.Summary, err = s.flush(); err != nil {
		return c, nil, err
	}
	if len(s.inodes) > maxLoadedInodes {
		s.unload()
	}
	c.Space, durable = s.file.Freeze()
	return c, durable, nil
}

// write makes c the checkpoint of dir, after the blocks that it reaches.
func (c checkpoint) write(dir string, file *cow.File) error {
	body, err := cbor.Marshal(c)
	if err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	stored := appendSum(append(append([]byte(checkpointMagic), checkpointVersion), body...))
	if err := renameio.WriteFile(filepath.Join(dir, checkpointName), stored, 0o600, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return syncDir(dir)
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Checkpoint makes everything applied so far durable, at the cost of what changed
// since the last one. Reads and Apply go on while it waits for the disk.
func (s *Store) Checkpoint() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	var c checkpoint
	var file *cow.File
	var durable func()
	err := s.change(func(st *state) (err error) {
		if st.Index != s.savedIndex {
			file = st.file
			c, durable, err = st.freeze()
		}
		return err
	})
	if err == nil && file != nil {
		// A failed sync may have dropped dirty pages, so it must poison the store too.
		written := c.write(s.dir, file)
		err = s.change(func(*state) error {
			if written == nil {
				s.savedIndex = c.Summary.Index
				durable()
			}
			return written
		})
	}
	if err != nil {
		return fmt.Errorf("checkpoint volume: %w", err)
	}
	return nil
}
