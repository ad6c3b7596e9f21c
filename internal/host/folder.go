package host

import (
	"context"
	"fmt"
	"time"

	"tidewell/internal/host/footprint"
	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

const (
	// A look at the disk is cheap, and also sees files that are open but deleted.
	lookAtDiskEvery = 50 * time.Millisecond
)

// whileWithin returns a context that ends once dir fails checkFolder, or too much of its disk has been
// taken meanwhile. A build writes to the node's own disk, which has no quota to stop it.
func whileWithin(ctx context.Context, dir string, limitBytes int64) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for wait.For(ctx, footprint.Every) {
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
	total, err := footprint.Of(dir)
	if err == nil && total > limitBytes {
		return fmt.Errorf("the build passed the app's disk limit of %d MiB", limitBytes>>20)
	}
	return err
}
