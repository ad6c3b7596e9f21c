package volume

import "golang.org/x/sys/unix"

// HasFiles reports whether the volume holds anything but folders.
func (s *Store) HasFiles() (bool, error) {
	for dirs := []uint64{rootInode}; len(dirs) > 0; dirs = dirs[1:] {
		names, err := s.list(dirs[0])
		if err != nil {
			return false, err
		}
		for _, e := range names {
			if e != entryFor(e.inode, unix.S_IFDIR) {
				return true, nil
			}
			dirs = append(dirs, e.inode)
		}
	}
	return false, nil
}
