package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewell/internal/damage"
	"tidewell/internal/store/statefile"
	"tidewell/internal/store/volume/cow"
)

const (
	checkpointName   = "checkpoint"
	checkpointFormat = statefile.Format("tidewell volume 2")
	undatedFormat    = statefile.Format("tidewell volume 1")
	maxLoadedInodes  = 8192     // more than this are dropped from memory at a checkpoint
	muchDeletedBytes = 32 << 20 // twice what overwriting leaves between two checkpoints
)

type checkpoint struct {
	Summary summary         `cbor:"1,keyasint"`
	Space   cow.Space       `cbor:"2,keyasint"`
	Hints   map[string]hint `cbor:"3,keyasint,omitempty"`
	History history         `cbor:"4,keyasint,omitzero"`
	// Borrowed has the slots of each loan.
	Borrowed [][]byte `cbor:"80,keyasint,omitempty"`
}

func blocksPath(dir string, generation uint64) string {
	return filepath.Join(dir, fmt.Sprintf("blocks.%d", generation))
}

func loadCheckpoint(dir string) (c checkpoint, _ error) {
	path := filepath.Join(dir, checkpointName)
	err := checkpointFormat.Load(path, &c)
	if errors.Is(err, statefile.ErrDamaged) {
		err = undatedFormat.Load(path, &c)
		c.Summary.Undated = c.Summary.Index
	}
	if errors.Is(err, statefile.ErrDamaged) {
		return c, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return c, err
}

// loadState opens the state of dir's checkpoint, or an empty one.
func loadState(dir string, opts Options) (*state, error) {
	c, err := loadCheckpoint(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return newState(nil, summary{}), nil
	} else if err != nil {
		return nil, err
	}
	file, err := openBlocks(blocksPath(dir, c.Summary.Generation))
	if err != nil {
		return nil, err
	}
	st := newState(opts.newFile(file, c.Space), c.Summary)
	st.hints, st.history = c.Hints, c.History
	lent, err := readLent(dir, st.Generation)
	if err := errors.Join(err, st.borrow(dir, c.Borrowed)); err != nil {
		return nil, errors.Join(err, st.file.Close())
	}
	st.file.SetLent(lent...)
	return st, nil
}

func openBlocks(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) || statefile.IsDiskFault(err) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return file, err
}

func (o Options) newFile(file *os.File, space cow.Space) *cow.File {
	blocks := cow.NewFile(file, space, o.Reads, o.Pace)
	if o.Stock != nil {
		blocks.Catalog = o.Stock.find
	}
	return blocks
}

// createState makes an empty state that no checkpoint names yet.
func createState(dir string, generation uint64, opts Options) (*state, error) {
	if err := errors.Join(os.MkdirAll(dir, 0o700), removeGeneration(dir, generation)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(blocksPath(dir, generation), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	st := newState(opts.newFile(file, cow.Space{}), summary{Generation: generation})
	if err := errors.Join(st.borrow(dir, opts.Stock.lend(dir, generation)), statefile.SyncDir(dir), statefile.SyncDir(filepath.Dir(dir))); err != nil {
		return nil, errors.Join(err, st.file.Close())
	}
	return st, nil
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
	c.Hints, c.History, c.Borrowed = s.hints, s.history, s.borrowed
	return c, durable, nil
}

// write makes c the checkpoint of dir, after the blocks that it reaches.
func (c checkpoint) write(dir string, file *cow.File) error {
	if err := file.Sync(); err != nil {
		return err
	}
	return c.save(dir)
}

func (c checkpoint) save(dir string) error {
	return damage.WaitOut(func() error { return checkpointFormat.Save(filepath.Join(dir, checkpointName), c) })
}

// HoldsDeleted reports whether a checkpoint would give the disk back much room.
func (s *Store) HoldsDeleted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state.file != nil && s.state.file.RetiringBytes() >= muchDeletedBytes
}

// Checkpoint makes everything applied so far durable, at the cost of what changed
// since the last one. Reads and Apply go on while it waits for the disk.
func (s *Store) Checkpoint() error {
	return s.checkpointBy(func(c checkpoint, file *cow.File) error { return c.write(s.dir, file) })
}

// checkpointBy has write make a checkpoint durable, if anything has changed.
func (s *Store) checkpointBy(write func(checkpoint, *cow.File) error) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	var c checkpoint
	var file *cow.File
	var durable func()
	if err := errors.Join(s.sweep(), s.settleLoans()); err != nil {
		return fmt.Errorf("checkpoint volume: %w", err)
	}
	err := s.change(func(st *state) (err error) {
		if st.Index != s.savedIndex {
			file = st.file
			c, durable, err = st.freeze()
		}
		return err
	})
	if err == nil && file != nil {
		// A failed sync may have dropped dirty pages, so it must poison the store too.
		written := write(c, file)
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
