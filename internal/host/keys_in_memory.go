package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
)

// Keys that a full disk cannot take leave it through a folder in memory, which stands in for the cache's images during the hand-over.
const memoryFolder = "leaving-keys"

// storeKeysInMemory is storeKeys for an image that lasts only until handedOver is closed.
func (c *redisPart) storeKeysInMemory(ctx context.Context, keys *os.File, note string, handedOver <-chan struct{}) (SealedPart, error) {
	h, id := c.in.host, c.in.spec.ID
	parent := filepath.Join(h.opts.Dir, memoryFolder)
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return SealedPart{}, err
	}
	dir, err := os.MkdirTemp(parent, "")
	if err != nil {
		return SealedPart{}, err
	}
	if err := unix.Mount("tidewell", dir, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "mode=700"); err != nil {
		return SealedPart{}, errors.Join(fmt.Errorf("make a folder in memory: %w", err), os.Remove(dir))
	}
	h.leavingKeys.Store(id, dir)
	go func() {
		<-handedOver
		h.leavingKeys.CompareAndDelete(id, dir)
		removeMemoryFolder(dir)
	}()
	return c.storeKeys(ctx, keys, note)
}

func (h *Host) memoryFolderOf(id app.ID, part app.Part) (string, bool) {
	if part == app.Cache {
		if dir, is := h.leavingKeys.Load(id); is {
			return dir.(string), true
		}
	}
	return "", false
}

// removeMemoryFolder leaves what it cannot remove to the next start.
func removeMemoryFolder(dir string) {
	_ = unix.Unmount(dir, unix.MNT_DETACH)
	_ = os.RemoveAll(dir)
}

// removeMemoryFolders frees what a crash has left.
func removeMemoryFolders(nodeDir string) {
	left, _ := os.ReadDir(filepath.Join(nodeDir, memoryFolder))
	for _, folder := range left {
		removeMemoryFolder(filepath.Join(nodeDir, memoryFolder, folder.Name()))
	}
}
