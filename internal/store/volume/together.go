package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewell/internal/store/statefile"
	"tidewell/internal/store/volume/cow"
)

const (
	jointName   = "checkpoints"
	jointFormat = statefile.Format("tidewell joint checkpoints 1")
)

// joint holds the next checkpoints of several volumes, by their folders' names. Saving it beside
// those folders is the one step that decides. It is removed once each has its own.
type joint map[string]checkpoint

// CheckpointTogether checkpoints stores whose folders are in dir, so that a crash keeps all or none.
// After a crash or an error, FinishCheckpoints must come before any of them is opened.
func CheckpointTogether(dir string, stores ...*Store) error {
	if err := (joint{}).write(dir, stores); err != nil {
		return err
	}
	return os.Remove(filepath.Join(dir, jointName))
}

// write adds the first store's checkpoint, has the rest added and the whole saved, and then gives that store its own.
func (j joint) write(dir string, stores []*Store) error {
	if len(stores) == 0 {
		return jointFormat.Save(filepath.Join(dir, jointName), j)
	}
	first, rest, changed := stores[0], stores[1:], false
	err := first.checkpointBy(func(c checkpoint, file *cow.File) error {
		changed, j[filepath.Base(first.dir)] = true, c
		if err := file.Sync(); err != nil {
			return err
		}
		if err := j.write(dir, rest); err != nil {
			return err
		}
		return c.save(first.dir)
	})
	if err != nil || changed {
		return err
	}
	return j.write(dir, rest)
}

// FinishCheckpoints completes a CheckpointTogether in dir that was cut short after it had decided.
func FinishCheckpoints(dir string) error {
	var j joint
	path := filepath.Join(dir, jointName)
	err := jointFormat.Load(path, &j)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = j.finish(dir)
	}
	if errors.Is(err, statefile.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return err
	}
	return os.Remove(path)
}

func (j joint) finish(dir string) error {
	if err := statefile.SyncDir(dir); err != nil { // the process that saved j may have died before this
		return err
	}
	for name, next := range j {
		folder := filepath.Join(dir, name)
		own, err := loadCheckpoint(folder)
		// A volume may be further on, since a power cut can undo the removal of j.
		if errors.Is(err, fs.ErrNotExist) || err == nil && own.Summary.Index <= next.Summary.Index {
			err = next.save(folder)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
