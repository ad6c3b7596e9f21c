package cli

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"tidewell/internal/stack/bundle"
	"tidewell/internal/user/detect"
)

// passedOver names the files that look as if a deploy would use them, and that it does not.
func passedOver(folder string, p project, found detect.App) (notices []string) {
	isKept := func(name string, exclude []string) bool {
		files, _ := bundle.Without(bundle.DirFS(folder), exclude) // the upload meets the same error
		_, err := fs.Stat(files, name)
		return err == nil
	}
	entries, _ := os.ReadDir(folder) // likewise
	for _, entry := range entries {
		name := entry.Name()
		if isLocal, _ := path.Match(".env*.local", name); isLocal && len(found.Plan.Steps) > 0 && isKept(name, p.config.Exclude) && !isKept(name, slices.Concat(found.Exclude, p.config.Exclude)) {
			notices = append(notices, fmt.Sprintf("Leaving out %s, as it is for this machine: give it with --env-file if it is meant for the app.", name))
		} else if strings.TrimSuffix(strings.ToLower(name), ".txt") == "procfile" && !isKept("Procfile", nil) {
			notices = append(notices, fmt.Sprintf("Not reading %s: rename it to Procfile if its lines are to run.", name))
		}
	}
	return notices
}
