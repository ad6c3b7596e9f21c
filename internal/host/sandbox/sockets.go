package sandbox

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// followSockets gives the cell each shared socket that its server has made anew. A mount stays with the old one.
func (f *Factory) followSockets(c *Cell, shared []string) (failed error) {
	f.shared.mu.RLock()
	defer f.shared.mu.RUnlock()
	for _, path := range shared {
		var present, shown unix.Stat_t
		if unix.Fstatat(int(f.templateRoot.Fd()), "."+path, &present, unix.AT_SYMLINK_NOFOLLOW) != nil || present.Mode&unix.S_IFMT != unix.S_IFSOCK || present.Nlink == 0 ||
			unix.Lstat(proc.Path(c.Init.PID(), "root")+path, &shown) != nil || idOf(&shown) == idOf(&present) {
			continue
		}
		if err := c.remount(path, f.template); err != nil && !errors.Is(err, stub.ErrGone) {
			failed = errors.Join(failed, &os.PathError{Op: "mount anew", Path: path, Err: err})
		}
	}
	return failed
}

// remount unmounts first, as Linux mounts nothing on a deleted file. Meanwhile the path is an empty file, which refuses connections as the old socket did.
func (c *Cell) remount(path string, from *os.File) error {
	return c.mountFrom(from, path, func() { _ = unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) }) // a cell that was made without the socket has no mount
}
