package volume

import (
	"slices"

	"golang.org/x/sys/unix"
)

// HasFiles reports whether the volume holds anything but folders, outside the root's entries that are ignored.
func (s *Store) HasFiles(ignored []string) (bool, error) {
	for dirs := []uint64{rootInode}; len(dirs) > 0; dirs = dirs[1:] {
		names, err := s.list(dirs[0])
		if err != nil {
			return false, err
		}
		for name, e := range names {
			if dirs[0] == rootInode && slices.Contains(ignored, name) {
				continue
			} else if e != entryFor(e.inode, unix.S_IFDIR) {
				return true, nil
			}
			dirs = append(dirs, e.inode)
		}
	}
	return false, nil
}
