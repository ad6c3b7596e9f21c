package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"tidewell/internal/store/statefile"
)

// A release cannot know what a later one's files mean, and may take them for damage or drop a part of them.
// The first thing that each one opens is guardName. Up to 5369cf9 that was the folder's lock. It is now
// a link that leads nowhere, which stops those releases, and that names the format, for all later ones.
const (
	guardName     = "lock"
	lockName      = "in-use"
	folderFormat  = "needs-a-newer-tidewell/format-3"
	earlierFormat = "needs-a-newer-tidewell/format-2" // of 193cba1
)

// lockDir makes the node's folder, which holds secrets, and keeps other nodes and earlier releases out of it.
func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the node's folder: %w", err)
	}
	guard, path := filepath.Join(dir, guardName), filepath.Join(dir, lockName)
	found, err := os.Readlink(guard)
	switch {
	case errors.Is(err, unix.EINVAL): // an earlier release's lock, which it may hold
		path = guard
	case err == nil && found != folderFormat && found != earlierFormat:
		return nil, fmt.Errorf("a later release of Tidewell has used %s, and there is no way back: run that one", dir)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("read the format of the node's folder: %w", err)
	}
	lock, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock the node's folder: %w", err)
	}
	if err := unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		lock.Close()
		return nil, fmt.Errorf("another node is running in %s: stop it, or choose another --dir", dir)
	}
	if found == folderFormat {
		return lock, nil
	}
	if err := errors.Join(os.Rename(path, filepath.Join(dir, lockName)), renameio.Symlink(folderFormat, guard), statefile.SyncDir(dir)); err != nil {
		lock.Close()
		return nil, fmt.Errorf("mark the format of the node's folder: %w", err)
	}
	return lock, nil
}

// volumeSizes is host.Options.VolumeSizes.
func (n *node) volumeSizes() []int64 {
	<-n.wired // only a stack asks
	return n.cluster.VolumeSizes()
}
