package host

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/host/footprint"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/store/statefile"
	"tidewell/internal/wait"
)

const (
	// A look at the disk is cheap, and also sees files that are open but deleted.
	lookAtDiskEvery = 50 * time.Millisecond
)

// watchFolder ends a build once its folder fails checkFolder, with the files that it has deleted and still holds.
func watchFolder(dir string, limitBytes int64, kill context.CancelCauseFunc) func(context.Context, *sandbox.Cell) {
	return func(ctx context.Context, cell *sandbox.Cell) {
		var disk unix.Stat_t
		for wait.For(ctx, footprint.Every) {
			err := unix.Stat(dir, &disk)
			if err == nil {
				err = checkFolder(dir, cell.DeletedBytes(disk.Dev), limitBytes)
			}
			if err != nil {
				kill(fmt.Errorf("%w and was killed", err))
			}
		}
	}
}

// whileDiskHasRoom returns a context that ends once too much of dir's disk has been taken.
// A build writes to the node's own disk, which has no quota to stop it.
func whileDiskHasRoom(ctx context.Context, dir string) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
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
	return ctx, cancel
}

// checkFolder fails for a build's folder that is too large or too deep.
func checkFolder(dir string, deletedBytes, limitBytes int64) error {
	total, err := footprint.Of(dir)
	if err == nil && total > limitBytes-deletedBytes {
		return fmt.Errorf("the build passed the app's disk limit of %d MiB", limitBytes>>20)
	}
	return err
}
