package statefile

import (
	"math"

	"golang.org/x/sys/unix"
)

// FreeBytes returns the room that is left on the folder's disk.
func FreeBytes(dir string) (int64, error) {
	free, _, err := Space(dir)
	return free, err
}

// Space is FreeBytes with the disk's size.
func Space(dir string) (freeBytes, totalBytes int64, err error) {
	var fs unix.Statfs_t
	err = unix.Statfs(dir, &fs)
	return int64(fs.Bavail) * fs.Bsize, usableBytes(&fs), err
}

// usableBytes leaves out the blocks that the file system holds back, which can be most of a thin disk.
func usableBytes(fs *unix.Statfs_t) int64 { return int64(fs.Blocks-fs.Bfree+fs.Bavail) * fs.Bsize }

// inodeBytes is what a free inode stands for: more than a file system has for each, so that only a glut of small files counts.
const inodeBytes = 32 << 10

// InodeRoom returns the free inodes of the folder's disk as bytes, so that the rules on room apply to them too.
func InodeRoom(dir string) (int64, error) {
	const plenty = math.MaxInt64 / inodeBytes
	var fs unix.Statfs_t
	err := unix.Statfs(dir, &fs)
	if fs.Files == 0 { // it does not count them
		fs.Ffree = plenty
	}
	return int64(min(fs.Ffree, plenty)) * inodeBytes, err
}
