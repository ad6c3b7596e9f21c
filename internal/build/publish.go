package build

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"tidewell/internal/app"
	"tidewell/internal/store/confined"
)

// frontPage is one state of an index.html. Its status time would not do: handing the folder to a build moves that.
type frontPage struct {
	folder  string
	inode   uint64
	changed syscall.Timespec
}

// frontPages lists, in order and each once, those in the folders, which may be patterns.
func frontPages(root *os.Root, folders []string) (pages []frontPage) {
	for _, folder := range folders {
		literal := path.Join(folder, "index.html")
		matches, _ := fs.Glob(confined.FS(root), literal) // a bad pattern may still be a name
		for _, name := range append([]string{literal}, matches...) {
			info, err := root.Stat(name)
			if err != nil || !info.Mode().IsRegular() {
				continue
			}
			if stat := info.Sys().(*syscall.Stat_t); !slices.ContainsFunc(pages, func(p frontPage) bool { return p.inode == stat.Ino }) {
				pages = append(pages, frontPage{path.Dir(name), stat.Ino, stat.Mtim})
			}
		}
	}
	return pages
}

// watched returns the folders whose front pages tell what a build has written: those to publish, and where else a guess may have missed one.
func watched(folders []string) []string {
	if len(folders) < 2 {
		return folders
	}
	return slices.Concat(folders, []string{"[^.]*", "[^.]*/[^.]*"})
}

// siteFolder takes the first folder whose front page the build has written. A build that makes only assets must leave no choice.
func (w *workspace) siteFolder(folders []string) (string, error) {
	const advice = `name the site's folder with a line such as static = "dist" in tidewell.toml`
	pages := frontPages(w.root, folders)
	if _, err := w.root.Stat(path.Join(folders[0], app.OlderIndex)); err == nil && len(folders) == 1 {
		return folders[0], nil
	}
	isBuilt := func(p frontPage) bool {
		return !slices.Contains(w.uploaded, p) && !strings.HasPrefix(p.folder, "node_modules/")
	}
	all := frontPages(w.root, watched(folders))
	built, builtAnywhere := slices.IndexFunc(pages, isBuilt), slices.IndexFunc(all, isBuilt)
	switch {
	case built < 0 && builtAnywhere >= 0:
		return "", fmt.Errorf("the build wrote an index.html in %q, and none where its tool usually does: %s", all[builtAnywhere].folder, advice)
	case len(pages) == 0:
		return "", fmt.Errorf("the build left no index.html in %s: %s", strings.Join(folders, " or "), advice)
	case built < 0 && len(pages) > 1:
		return "", fmt.Errorf("both %q and %q have an index.html, and the build wrote neither: %s", pages[0].folder, pages[1].folder, advice)
	}
	return pages[max(built, 0)].folder, nil
}
