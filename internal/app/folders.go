package app

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidewell/internal/format"
)

// Places in a sandbox.
const (
	CodeDir = "/app"
	DataDir = "/data"
	TempDir = "/tmp"
	// PersistedDir and ScratchDir hold a release's writable folders, each under its whole path.
	PersistedDir = DataDir + "/.persisted"
	ScratchDir   = TempDir + "/.scratch"
)

// MaxFolders bounds a release's writable folders, each of which is a mount at every wake.
const MaxFolders = 16

// Within reports whether a clean path is one of dirs or lies beneath one.
func Within(name string, dirs ...string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return name == dir || strings.HasPrefix(name, dir+"/") })
}

// Overlaps reports whether a folder holds one of the others, or lies in one.
func Overlaps(folder string, others []string) bool {
	return slices.ContainsFunc(others, func(other string) bool { return Within(folder, other) || Within(other, folder) })
}

// PersistedAt returns where on the volume a persisted folder is.
func PersistedAt(folder string) string {
	if folder == DataDir {
		return DataDir
	}
	return PersistedDir + folder
}

// CheckFolder reports whether a release can have a writable folder at that path. An image may persist DataDir, which its files then fill, and folders in TempDir.
func CheckFolder(folder string, ownRoot bool) error {
	const maxBytes = 512
	switch {
	case !path.IsAbs(folder) || path.Clean(folder) != folder || len(folder) > maxBytes || !utf8.ValidString(folder) || strings.ContainsFunc(folder, unicode.IsControl):
		return fmt.Errorf("bad folder %.100q: give a plain path of up to %d bytes", folder, maxBytes)
	case ownRoot && (folder == DataDir || InTemp(folder) && !Within(folder, ScratchDir)):
		return nil
	case Within(folder, DataDir, TempDir):
		return fmt.Errorf("%s is writable as it is: leave it out", folder)
	case !ownRoot && !strings.HasPrefix(folder, CodeDir+"/"):
		return fmt.Errorf("bad folder %s: name one within the app's, such as uploads", folder)
	case folder == "/" || folder == "/etc" || strings.HasPrefix(folder, "/.") || Within(folder, "/dev", "/proc", "/sys"):
		return fmt.Errorf("bad folder %s: the platform fills it, so name another", folder)
	}
	return nil
}

// CheckFolders reports whether the release's writable folders can all be shown.
func (r Release) CheckFolders() error {
	all := slices.Concat(r.Persist, r.Scratch)
	if len(all) > MaxFolders {
		return fmt.Errorf("%d folders in persist and scratch: the limit is %d", len(all), MaxFolders)
	}
	for i, folder := range all {
		if err := CheckFolder(folder, r.OwnRoot); err != nil {
			return err
		} else if Overlaps(folder, all[:i]) {
			return fmt.Errorf("%s overlaps another folder in persist or scratch: name folders that lie side by side", folder)
		} else if folder == DataDir && i >= len(r.Persist) {
			return fmt.Errorf("%s is always persisted: leave it out of scratch", folder)
		} else if InTemp(folder) && i >= len(r.Persist) {
			return fmt.Errorf("%s is writable as it is: leave it out of scratch", folder)
		}
	}
	return nil
}

// InBundle returns the path within a release's files of one in its sandbox.
func InBundle(folder string, ownRoot bool) string {
	if !ownRoot {
		folder = strings.TrimPrefix(folder, CodeDir)
	}
	return strings.TrimPrefix(folder, "/")
}

// Dir returns the working folder of the release's programs.
func (r Release) Dir() string {
	if r.OwnRoot {
		return path.Join("/", r.WorkDir)
	}
	return CodeDir
}

// InTemp reports whether a folder lies beneath TempDir.
func InTemp(folder string) bool { return strings.HasPrefix(folder, TempDir+"/") }

// CheckLevel reports whether replicas of a level could run the release.
func (r Release) CheckLevel(level format.Level) error {
	if slices.ContainsFunc(r.Persist, InTemp) {
		return level.Require(format.Six, "a persisted folder in "+TempDir)
	}
	return nil
}
