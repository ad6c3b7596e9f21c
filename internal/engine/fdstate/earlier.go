package fdstate

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// firstNameOffset is where the offsets in a volume's folders begin. Earlier releases counted positions from 0.
const firstNameOffset = 1 << 32

// Volume is one whose device number a program may remember. The zero value is none.
type Volume struct {
	Dir string
	// SizeOf takes a path relative to Dir.
	SizeOf func(path string) (bytes int64, err error)
}

// CheckEarlierRelease fails for an old image that cannot be trusted with what it has open in the volume.
func (s *State) CheckEarlierRelease(volume Volume) error {
	for _, d := range s.Descriptions {
		switch isFolder := d.Flags&unix.O_DIRECTORY != 0; {
		case volume.Dir == "" || d.Kind != kindPath || !strings.HasPrefix(string(d.Path)+"/", volume.Dir+"/"):
		case isFolder && d.Offset > 0 && d.Offset < firstNameOffset:
			return fmt.Errorf("an earlier release was listing %s", d.Path)
		case isFolder || d.Flags&unix.O_PATH != 0 || d.Flags&unix.O_ACCMODE == unix.O_WRONLY: // no database, though perhaps a log
		case len(s.Pinned) == 0 && volume.mayBeDatabase(&d):
			return fmt.Errorf("an earlier release did not record the device number of %s", d.Path)
		}
	}
	return nil
}

// mayBeDatabase goes by size: SQLite's files, empty and encrypted ones too, hold whole pages.
// It also takes a single byte for an empty file, and opens none through a symbolic link.
func (v Volume) mayBeDatabase(d *description) bool {
	size, err := v.SizeOf(strings.TrimPrefix(string(d.Path), v.Dir+"/"))
	return err != nil || size%leastPageBytes == 0 || size == 1 && d.Flags&(unix.O_RDWR|unix.O_NOFOLLOW) != 0
}

// OutgrowsEarlierRelease reports whether the previous release would overlook or misread some of the state.
func (s *State) OutgrowsEarlierRelease() bool {
	onVolume := func(path []byte) bool {
		return slices.ContainsFunc(s.Pinned, func(f pinnedFile) bool { return bytes.Equal(f.Path, path) })
	}
	for i, o := range s.Objects {
		if unnamed, ok := s.Linkable[i]; ok && onVolume(unnamed.Folder) || o.Seals&unix.F_SEAL_EXEC != 0 {
			return true
		}
	}
	hasNamedClient := slices.ContainsFunc(slices.Collect(maps.Values(s.socketsToBind())), s.isPair)
	return len(s.Flocks) > 0 || hasNamedClient || slices.ContainsFunc(s.Descriptions, func(d description) bool {
		isListing := d.Flags&unix.O_DIRECTORY != 0 && d.Offset >= firstNameOffset && onVolume(d.Path)
		return isListing || d.isReaped() || d.Reset || d.NoHangUp || d.hasGivenUpLastWatch()
	})
}

// hasGivenUpLastWatch reports whether the watches alone would not tell the number of the next.
func (d *description) hasGivenUpLastWatch() bool {
	return d.NextWatchID > 1 && !slices.ContainsFunc(d.Notify, func(w inotifyWatch) bool { return w.ID == d.NextWatchID-1 })
}
