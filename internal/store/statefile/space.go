package statefile

import "golang.org/x/sys/unix"

// FreeBytes returns the room that is left on the folder's disk.
func FreeBytes(dir string) (int64, error) {
	var fs unix.Statfs_t
	err := unix.Statfs(dir, &fs)
	return int64(fs.Bavail) * fs.Bsize, err
}
