package bundle

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"
)

// syncTree makes everything under dir durable, but for those of a bundle's files that are already.
// Syncs that run together share
// journal commits; syncfs would also wait for every stack's dirty pages.
func (s *Store) syncTree(dir string, durable map[string]bool) error {
	var syncs errgroup.Group
	syncs.SetLimit(64)
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type()&fs.ModeSymlink == 0 && !durable[strings.TrimPrefix(path, dir+"/"+filesName+"/")] {
			syncs.Go(func() error {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				defer file.Close()
				return s.Pace.SyncNew(file)
			})
		}
		return err
	})
	return errors.Join(err, syncs.Wait())
}
