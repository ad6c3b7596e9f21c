package image

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// looseSuffix marks an image that was built on a draft, with an empty file. It holds the dead
// pages of every round, and its node is leaving, so that often no Compact follows the save.
const looseSuffix = ".loose"

// CompactLoose compacts the images in dir that were built on a draft before then. While the folder is in use it does nothing.
func CompactLoose(ctx context.Context, dir string, opts Options, before time.Time) error {
	names, err := markedBefore(dir, looseSuffix, before)
	for _, name := range names {
		err = errors.Join(err, compactLoose(ctx, dir, name, opts))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("tidy an image that was drafted: %w", err)
	}
	return nil
}

func compactLoose(ctx context.Context, dir, name string, opts Options) error {
	if isInUse(dir) {
		return nil
	}
	ref, err := refOf(dir, name)
	if err == nil {
		err = Compact(ctx, dir, ref, opts)
	}
	if err != nil || isInUse(dir) { // it may have yielded to a wake
		return err
	}
	return os.Remove(filepath.Join(dir, name+looseSuffix))
}

func isInUse(dir string) bool {
	f, err := openFolder(dir)
	defer f.close()
	return err == nil && !f.tryExclusive()
}
