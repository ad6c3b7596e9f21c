package sandbox

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Hold keeps the files of a folder that match a pattern as the cell sees them now, until it is closed.
// Its overlays go on showing an open file under its name, whatever is installed there later.
func (c *Cell) Hold(folder, pattern string) error {
	dir, err := c.OpenDir(folder)
	if err != nil {
		return err
	}
	defer dir.Close()
	names, err := fs.Glob(dir.FS(), pattern)
	for _, name := range names {
		file, failure := dir.OpenFile(name, unix.O_PATH, 0)
		if err = errors.Join(err, failure); failure == nil {
			c.limitMu.Lock()
			c.held = append(c.held, file)
			c.limitMu.Unlock()
		}
	}
	return err
}

func (c *Cell) letGo() {
	c.limitMu.Lock()
	defer c.limitMu.Unlock()
	for _, file := range c.held {
		_ = file.Close()
	}
	c.held = nil
}
