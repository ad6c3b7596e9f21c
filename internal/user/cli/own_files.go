package cli

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"tidewell/internal/stack/bundle"
	"tidewell/internal/user/detect"
)

const packagesName = "node_modules"

// keepOwnFiles corrects what a plan leaves out because the build makes it anew, and returns a notice of the tracked files that still stay behind.
func keepOwnFiles(ctx context.Context, folder string, found *detect.App, exclude []string) (notice string) {
	if len(found.Plan.Runtimes) == 0 {
		return ""
	}
	const tag = "H "                                                              // which keeps a name's leading space from being trimmed
	listed, _ := git(ctx, folder, "ls-files", "-z", "-t", "--recurse-submodules") // without a repository nothing is tracked
	var tracked []string
	for line := range strings.SplitSeq(listed, "\x00") {
		if len(line) > len(tag) {
			tracked = append(tracked, line[len(tag):])
		}
	}
	wanted, _ := bundle.Without(bundle.DirFS(folder), exclude) // the upload meets the same error
	if slices.Contains(found.Exclude, packagesName) {
		found.Exclude = append(found.Exclude, ownPackageFolders(folder, wanted, tracked)...)
	}
	uploaded, _ := bundle.Without(bundle.DirFS(folder), slices.Concat(found.Exclude, exclude))
	lost := slices.DeleteFunc(tracked, func(name string) bool {
		if _, err := fs.Stat(uploaded, name); err == nil || name == "tidewell.toml" {
			return true
		}
		info, err := fs.Stat(wanted, name)
		return err != nil || info.Size() == 0 && strings.HasSuffix(name, "keep") // which only holds a folder's place
	})
	if len(lost) == 0 {
		return ""
	}
	return fmt.Sprintf("Leaving out files that git tracks, as the build makes their folders anew (%d in all): %q. A line such as !/FOLDER in .tidewellignore keeps one.", len(lost), lost[:min(len(lost), 5)])
}

// ownPackageFolders returns patterns that keep each inner node_modules which git tracks, or which has no package.json to be installed from.
func ownPackageFolders(folder string, files fs.FS, tracked []string) (patterns []string) {
	_ = fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != packagesName {
			return nil // the upload meets the same error
		}
		isTracked := slices.ContainsFunc(tracked, func(file string) bool { return file == name || strings.HasPrefix(file, name+"/") })
		if name != packagesName && (isTracked || !exists(filepath.Join(folder, path.Dir(name), "package.json"))) {
			patterns = append(patterns, "!"+exactly(name))
		} else if entry.IsDir() {
			return fs.SkipDir
		}
		return nil
	})
	return patterns
}
