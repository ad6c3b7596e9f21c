package bundle

import (
	"errors"
	"io/fs"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/store/statefile"
)

// syncTree makes everything under dir durable. Syncs that run together share
// journal commits; syncfs would also wait for every stack's dirty pages.
func syncTree(dir string) error {
	var syncs errgroup.Group
	syncs.SetLimit(64)
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type()&fs.ModeSymlink == 0 {
			syncs.Go(func() error { return statefile.SyncDir(path) }) // a file is synced the same way
		}
		return err
	})
	return errors.Join(err, syncs.Wait())
}
