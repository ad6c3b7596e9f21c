package statefile

import "golang.org/x/sys/unix"

// FreeBytes returns the room that is left on the folder's disk.
func FreeBytes(dir string) (int64, error) {
	var fs unix.Statfs_t
	err := unix.Statfs(dir, &fs)
	return int64(fs.Bavail) * fs.Bsize, err
}

// inodeBytes is what a free inode stands for: more than a file system has for each, so that only a glut of small files counts.
const inodeBytes = 32 << 10

// RoomForFiles is FreeBytes, or less on a disk that is short of inodes.
func RoomForFiles(dir string) (int64, error) {
	var fs unix.Statfs_t
	err := unix.Statfs(dir, &fs)
	free := int64(fs.Bavail) * fs.Bsize
	if fs.Files > 0 && fs.Ffree < uint64(free/inodeBytes) {
		free = int64(fs.Ffree) * inodeBytes
	}
	return free, err
}
