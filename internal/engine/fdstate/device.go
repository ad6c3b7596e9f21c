package fdstate

import (
	"bytes"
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

const (
	sqliteMagic    = "SQLite format 3"
	leastPageBytes = 512
)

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
	const magic, firstLockByte = sqliteMagic + "\x00", 1 << 30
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

// mayBeHeadlessDatabase reports whether a file has whole pages, is open as SQLite opens one, and belongs to a process that has SQLite's code.
func (c *capturer) mayBeHeadlessDatabase(h held, d *description, sizeBytes int64) bool {
	if d.Flags&unix.O_NOFOLLOW == 0 || d.Flags&(unix.O_WRONLY|unix.O_APPEND) != 0 || sizeBytes%leastPageBytes != 0 {
		return false
	}
	p := c.tree.Procs[slices.IndexFunc(c.tree.Procs, func(p Process) bool { return p.PID == h.pid })]
	fuse := proc.FUSEDevices(c.mounts)
	return slices.ContainsFunc(slices.Concat(p.Named, p.Maps), func(m Mapping) bool {
		id := fileID{m.Dev, m.Inode}
		if c.searched[id] || fuse[m.Dev] {
			return false
		}
		c.searched[id] = true
		return isCodeWith(proc.MappedFile(p.PID, m.Start, m.End), []byte(sqliteMagic))
	})
}

// isCodeWith reports whether a file is a program or library that has the text.
func isCodeWith(path string, text []byte) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOATIME, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	chunk := make([]byte, 256<<10)
	for at := int64(0); ; at += int64(len(chunk) - len(text)) {
		n, err := file.ReadAt(chunk, at)
		if at == 0 && !bytes.HasPrefix(chunk, []byte("\x7fELF")) {
			return false
		} else if found := bytes.Contains(chunk[:n], text); found || err != nil {
			return found
		}
	}
}
