package fdstate

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// A program may know an open file by its device and inode numbers. SQLite keeps the locks of a process's connections
// in a table by them: if either changed, two could write at once. Nothing in a file tells whether it is known so.

// pinDevices records the device of every file that is open on a volume.
func (c *capturer) pinDevices() error {
	for _, f := range c.onVolumes {
		if unix.Major(f.Device) == 0 { // the kernel chose it, and will choose anew
			return unsupported("the open file %s, whose volume has no device number of its own", f.Path)
		}
		c.state.Pinned = append(c.state.Pinned, pinnedFile{Path: f.Path, Device: f.Device})
	}
	return nil
}

// CheckDevices fails if an open file is on another device than it was. Call it once the volumes are in the sandbox.
func (s *State) CheckDevices(initPID int) error {
	if len(s.Pinned) == 0 {
		return nil
	}
	mounts, err := proc.Mounts(initPID)
	if err != nil {
		return err
	}
	devices := proc.FUSEDevices(mounts)
	if i := slices.IndexFunc(s.Pinned, func(f pinnedFile) bool { return !devices[f.Device] }); i >= 0 {
		return fmt.Errorf("the volume of %s could not get its device number back", s.Pinned[i].Path)
	}
	return nil
}

// looksLikeDatabase picks out SQLite's files in /tmp, where no file keeps its numbers and most do not need to.
// An empty or encrypted database has no header, but may have a telling name or lock.
func looksLikeDatabase(h held, path string) bool {
	const magic, firstLockByte = "SQLite format 3\x00", 1 << 30
	locks, _ := parseLocks(h.info) // they have been parsed before
	if slices.Contains([]string{".db", ".sqlite", ".sqlite3"}, filepath.Ext(path)) ||
		slices.ContainsFunc(locks, func(l lock) bool { return l.Start >= firstLockByte && l.Start <= firstLockByte+2 }) {
		return true
	}
	file, err := os.OpenFile(h.path(), os.O_RDONLY|unix.O_NOATIME, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	head := make([]byte, len(magic))
	_, err = io.ReadFull(file, head)
	return err == nil && string(head) == magic
}
