// Package footprint measures a folder that a tenant fills on the node's own disk, which has no quota.
package footprint

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"strings"
	"syscall"
	"time"

	"tidewell/internal/store/confined"
)

// Every is how often a folder is measured while it grows.
const Every = time.Second

// Within these, every path in a build's folder can be measured.
const maxBuildDepth, maxBuildPathBytes = 256, 3500

// Of counts the holes in files, which a release does not keep. It passes over what changes under it.
func Of(dir string) (total int64, _ error) {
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
				reserved := info.Sys().(*syscall.Stat_t).Blocks * 512 // which may lie past its end
				total += min(max(info.Size(), reserved, entryBytes), math.MaxInt64-total)
			}
		}
		return nil
	})
	return total, err
}
