package volume

import "golang.org/x/sys/unix"

// HasFiles reports whether the volume holds anything but folders.
func (s *Store) HasFiles() (found bool, err error) {
	err = s.eachFile(func(string, string, entry) bool {
		found = true
		return false
	})
	return found, err
}

// eachFile visits all but folders until visit returns false. dir is empty or ends in a slash, and stops growing once no call would take it.
func (s *Store) eachFile(visit func(dir, name string, e entry) bool) error {
	type folder struct {
		inode uint64
		path  string
	}
	for dirs := []folder{{inode: rootInode}}; len(dirs) > 0; dirs = dirs[1:] {
		names, err := s.list(dirs[0].inode)
		if err != nil {
			return err
		}
		for name, e := range names {
			switch dir := dirs[0].path; {
			case e != entryFor(e.inode, unix.S_IFDIR):
				if !visit(dir, name, e) {
					return nil
				}
			case len(dir) > unix.PathMax:
				dirs = append(dirs, folder{e.inode, dir})
			default:
				dirs = append(dirs, folder{e.inode, dir + name + "/"})
			}
		}
	}
	return nil
}
