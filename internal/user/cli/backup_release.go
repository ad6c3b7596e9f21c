package cli

import (
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app"
)

// A backup holds what its data needs of the release: keys to read it with, and the folders in which its files are seen.
const (
	variablesFile = "variables.json"
	persistedFile = "persisted-folders.json"
)

// madeKey matches every key that a deploy makes up, for app.json or for a framework. Releases do not record which those are.
var madeKey = regexp.MustCompile(`^([0-9a-f]{64}|[a-z2-7]{78})$`)

func saveRelease(folder string, r app.Release) (err error) {
	if len(r.Env) > 0 {
		err = saveJSON(folder, variablesFile, r.Env)
	}
	if err == nil && len(r.Persist) > 0 {
		err = saveJSON(folder, persistedFile, r.Persist)
	}
	return err
}

// readRelease returns as much as saveRelease has saved.
func readRelease(folder string) (r app.Release, _ error) {
	for name, into := range map[string]any{variablesFile: &r.Env, persistedFile: &r.Persist} {
		if err := readJSON(filepath.Join(folder, name), into); err != nil {
			return r, fmt.Errorf("read %s: %w", name, err)
		}
	}
	return r, nil
}

// compareReleases tells what the app lacks of the saved release, and fails if that may be the key to the data.
// It sets no variable, since another app's would send this one to that app's services.
func compareReleases(saved, current app.Release, keepEnv bool, notes io.Writer) error {
	var differing, keys []string
	for _, name := range slices.Sorted(maps.Keys(saved.Env)) {
		if value, isSet := current.Env[name]; !isSet || value != saved.Env[name] {
			differing = append(differing, name)
			if madeKey.MatchString(saved.Env[name]) || madeKey.MatchString(value) {
				keys = append(keys, name)
			}
		}
	}
	if len(keys) > 0 && !keepEnv {
		return fmt.Errorf("nothing was changed, since the backup's data was written under another %s, and what that has encrypted could not be read: "+
			"set the value in the backup's %s with `tidewell env set`, or give --keep-env", printable(strings.Join(keys, ", ")), variablesFile)
	} else if len(differing) > 0 {
		fmt.Fprintf(notes, "These variables stay as they are, though the backup's %s has other values: %s.\n", variablesFile, printable(strings.Join(differing, ", ")))
	}
	for _, folder := range saved.Persist {
		if !app.Within(folder, current.Persist...) {
			fmt.Fprintf(notes, "The app sees the backup's files in %s only after a deploy with --persist %[1]s.\n", printable(folder))
		}
	}
	return nil
}
