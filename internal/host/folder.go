package host

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"tidewell/internal/wait"
)

const measureEvery = time.Second

// whileWithin returns a context that ends once dir holds more than limitBytes. A build
// writes to the node's own disk, which has no quota to stop it.
func whileWithin(ctx context.Context, dir string, limitBytes int64) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for wait.For(ctx, measureEvery) {
			if folderBytes(dir) > limitBytes {
				cancel(fmt.Errorf("the build passed the app's disk limit of %d MiB and was killed", limitBytes>>20))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// folderBytes passes over what changes under it.
func folderBytes(dir string) (total int64) {
	const entryBytes = 4096
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				total += max(info.Size(), entryBytes)
			}
		}
		return nil
	})
	return total
}
