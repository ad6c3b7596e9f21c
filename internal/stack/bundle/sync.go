package bundle

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/store/statefile"
)

// syncTree makes everything under dir durable, but for those of a bundle's files that are already.
// Syncs that run together share
// journal commits; syncfs would also wait for every stack's dirty pages.
func syncTree(dir string, durable map[string]bool) error {
	var syncs errgroup.Group
	syncs.SetLimit(64)
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type()&fs.ModeSymlink == 0 && !durable[strings.TrimPrefix(path, dir+"/"+filesName+"/")] {
			syncs.Go(func() error { return statefile.SyncDir(path) }) // a file is synced the same way
		}
		return err
	})
	return errors.Join(err, syncs.Wait())
}
