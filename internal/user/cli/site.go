package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// variableFiles returns patterns that leave out of a site the files that hold its variables, whichever links lead to them.
func variableFiles(folder, envFile string) (patterns []string) {
	files := []string{envFile}
	entries, _ := os.ReadDir(folder) // the upload meets the same error
	for _, entry := range entries {
		if name := entry.Name(); name == "tidewell.toml" || strings.HasPrefix(name, ".env") || strings.HasSuffix(name, ".env") {
			files = append(files, filepath.Join(folder, name))
		}
	}
	for _, file := range files {
		if info, err := os.Stat(file); err != nil || !info.Mode().IsRegular() {
			continue
		}
		if name, err := filepath.Rel(behindLinks(folder), behindLinks(file)); err == nil && filepath.IsLocal(name) {
			patterns = append(patterns, "/"+strings.ReplaceAll(regexp.QuoteMeta(filepath.ToSlash(name)), " ", `\ `))
		}
	}
	return patterns
}

// behindLinks is for a name that exists.
func behindLinks(name string) string {
	name, _ = filepath.Abs(name)
	name, _ = filepath.EvalSymlinks(name)
	return name
}
