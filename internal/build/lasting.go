package build

import (
	"io/fs"
	"os"
	"path"
	"strings"

	"tidewell/internal/build/plan"
	"tidewell/internal/store/confined"
)

// lasting has the folders of plan.CacheFolder that pass to the next build: downloads that a sum or a server vouches for at each use, and what
// is named by all of its inputs. A wheel or an extension that was built is named by its source's address, which may hold other code tomorrow.
// uv asks nobody about a wheel whose name and version it knows, and only PyPI never gives those to another file.
var lasting = []string{
	"npm/_cacache", "pnpm/store", "pnpm/metadata*", "pnpm/v[0-9]*", "yarn/v[0-9]*", "node-gyp", "prisma",
	"pip/http*", "pipenv/http*", "uv/simple-*", "uv/wheels-*/pypi", "uv/archive-*",
	"bundler/compact_index", "bundler/gems",
	"go/pkg", "go-build",
	"%2F*", // see shelfOf
}

// lastingIn finds those folders, and follows no link.
func lastingIn(root *os.Root) (names []string) {
	_ = fs.WalkDir(confined.FS(root), plan.CacheFolder, func(name string, entry fs.DirEntry, err error) error {
		within, isWithin := strings.CutPrefix(name, plan.CacheFolder+"/")
		if err != nil || !entry.IsDir() || !isWithin {
			return nil // an error costs only the cache
		}
		for _, pattern := range lasting {
			if matches, _ := path.Match(pattern, within); matches {
				names = append(names, name)
				return fs.SkipDir
			}
		}
		if strings.Count(within, "/") > 1 {
			return fs.SkipDir
		}
		return nil
	})
	return names
}
