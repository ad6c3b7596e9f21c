package host

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"os"
	"strings"
	"time"

	"tidewell/internal/store/confined"
	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

const (
	measureEvery = time.Second
	// A look at the disk is cheap, and also sees files that are open but deleted.
	lookAtDiskEvery = 50 * time.Millisecond
	// Within these, every path in a build's folder can be measured.
	maxBuildDepth, maxBuildPathBytes = 256, 3500
)

// whileWithin returns a context that ends once dir fails checkFolder, or too much of its disk has been
// taken meanwhile. A build writes to the node's own disk, which has no quota to stop it.
func whileWithin(ctx context.Context, dir string, limitBytes int64) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for wait.For(ctx, measureEvery) {
			if err := checkFolder(dir, limitBytes); err != nil {
				cancel(fmt.Errorf("%w and was killed", err))
			}
		}
	}()
	for what, room := range map[string]func(string) (int64, error){"bytes": statefile.FreeBytes, "files": statefile.InodeRoom} {
		before, _ := room(dir)
		go func() {
			for wait.For(ctx, lookAtDiskEvery) {
				if free, err := room(dir); err == nil && statefile.Crowds(before-free, free) {
					cancel(fmt.Errorf("the build reached the limit of its node's disk, in %s, and was killed", what))
				}
			}
		}()
	}
	return ctx, func() { cancel(nil) }
}

// checkFolder fails for a build's folder that is too large or too deep.
func checkFolder(dir string, limitBytes int64) error {
	total, err := folderBytes(dir)
	if err == nil && total > limitBytes {
		return fmt.Errorf("the build passed the app's disk limit of %d MiB", limitBytes>>20)
	}
	return err
}

// folderBytes counts the holes in files, which a release does not keep. It passes over what changes under it.
func folderBytes(dir string) (total int64, _ error) {
	const entryBytes = 4096
	root, err := os.OpenRoot(dir)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	err = fs.WalkDir(confined.FS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if len(name) >= maxBuildPathBytes || strings.Count(name, "/") >= maxBuildDepth {
			return fmt.Errorf("the build passed the limit of %d nested folders or %d bytes in a path", maxBuildDepth, maxBuildPathBytes)
		}
		if err == nil {
			if info, err := entry.Info(); err == nil {
				total += min(max(info.Size(), entryBytes), math.MaxInt64-total)
			}
		}
		return nil
	})
	return total, err
}
