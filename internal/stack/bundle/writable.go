package bundle

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewell/internal/app"
)

// maxWritable bounds a release's writable folders, since each wake mounts them.
const maxWritable = 16

// cacheFolders are where frameworks keep what they can make again. The rest of a release stays
// read-only, so that an upload or a database in the wrong place fails at once, and not at the next deploy.
var cacheFolders = []string{
	".next", "*/.next", "*/*/.next", ".nuxt", ".cache", "cache", "node_modules/.cache",
	"tmp", "log", // Rails
	"storage/framework", "storage/logs", "bootstrap/cache", // Laravel
	"var/cache", "var/log", // Symfony
}

// WritableFolders returns the folders in which a release may write, as paths in dir, which holds its files.
// They are those that it asks for, and its frameworks' caches. None lies within another.
func WritableFolders(dir string, release app.Release) ([]string, error) {
	workDir := path.Join(".", path.Join("/", release.WorkDir))
	var folders []string
	for _, asked := range release.Writable {
		folder := path.Join(workDir, asked)
		if !isPlainFolder(dir, folder) {
			return nil, fmt.Errorf("--writable %s is no folder of the app: make it, or change the setting ('none' clears it)", asked)
		}
		folders = append(folders, folder)
	}
	if isPlainFolder(dir, workDir) {
		root, err := os.OpenRoot(filepath.Join(dir, workDir))
		if err != nil {
			return nil, err
		}
		defer root.Close()
		for _, pattern := range cacheFolders {
			found, _ := fs.Glob(root.FS(), pattern) // only a pattern can be at fault
			for _, name := range found {
				if folder := path.Join(workDir, name); isPlainFolder(dir, folder) {
					folders = append(folders, folder)
				}
			}
		}
	}
	var outermost []string
	for _, folder := range folders {
		holds := func(other string) bool {
			return other != folder && (other == "." || strings.HasPrefix(folder, other+"/"))
		}
		if !slices.ContainsFunc(folders, holds) && !slices.Contains(outermost, folder) {
			outermost = append(outermost, folder)
		}
	}
	return outermost[:min(len(outermost), maxWritable)], nil
}

// isPlainFolder reports whether a clean, relative path leads to a folder without a link on the way.
func isPlainFolder(dir, folder string) bool {
	info, err := os.Lstat(filepath.Join(dir, folder))
	return err == nil && info.IsDir() && utf8.ValidString(folder) && (folder == "." || isPlainFolder(dir, path.Dir(folder)))
}
