package oci

import (
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"tidewell/internal/app"
)

// Folder returns where a path leads through the image's links, and makes a folder there. Like the rest of this file it needs Flatten.
func (i *Image) Folder(name string) (string, error) {
	if name = i.whole(name); app.Within(path.Dir(name), app.DataDir, app.TempDir) {
		return name, nil // making it would put something in the image's
	}
	if slices.Contains(i.relinked, name) {
		return "", ErrLinkedToData
	}
	_, found, err := i.files.follow(name, true)
	if err != nil {
		return "", fmt.Errorf("only a folder can be made writable: %w", err)
	}
	return found, nil
}

// HasCodeInData reports whether the working folder has files, and lies in /data but in no VOLUME. Docker gives each container those anew.
func (i *Image) HasCodeInData() bool {
	return i.isInDataAlone(i.whole(".")) && i.files.holdsFile(i.whole("."))
}

// ProgramInData returns a program or script that the command names, and that lies so. It returns "" if there is none.
func (i *Image) ProgramInData(argv []string) string {
	scripts := strings.Fields(".cjs .jar .js .mjs .php .pl .py .rb .ru .sh .ts")
	for at, word := range strings.Fields(strings.Join(argv, " ")) {
		name := i.whole(word)
		if _, f := i.files.lookUp(name); f != nil && f.children == nil && i.isInDataAlone(name) && (at == 0 || slices.Contains(scripts, path.Ext(name))) {
			return name
		}
	}
	return ""
}

func (i *Image) isInDataAlone(name string) bool {
	isVolume := func(volume string) bool { return app.Within(name, path.Join("/", volume)) }
	return app.Within(name, app.DataDir) && !slices.ContainsFunc(slices.Collect(maps.Keys(i.config.Volumes)), isVolume)
}

func (i *Image) whole(name string) string {
	if path.IsAbs(name) {
		return path.Clean(name)
	}
	return path.Join("/", i.WorkDir, name)
}

// Volumes sorts the image's VOLUMEs by whether their files are to outlast a boot.
func (i *Image) Volumes(notices io.Writer) (persist, scratch []string) {
	for _, name := range slices.Sorted(maps.Keys(i.config.Volumes)) {
		switch name = path.Join("/", name); {
		case app.Within(name, app.DataDir):
			_, _ = i.files.folder(name, name != app.DataDir) // as Docker makes it, unless a file is in the way
			if i.hasAnyIn(i.files, app.DataDir) {
				persist = append(persist, app.DataDir)
			}
		case name == app.TempDir:
			fmt.Fprintf(notices, "The VOLUME %s cannot be persisted, since /tmp is memory: each boot empties it. Have the app keep its data in another folder, such as /data.\n", name)
		case app.Within(name, "/run", "/var/run", "/var/lock", "/var/tmp"):
			scratch = append(scratch, name)
		case app.Within(path.Join("/", i.WorkDir), name) && i.files.holdsFile(name) && !app.InTemp(name): // there it would take writes, and lose them
			fmt.Fprintf(notices, "Leaving the VOLUME %s read-only, since it may hold the app's code: give --persist for the folders that the app writes to.\n", name)
		default:
			persist = append(persist, name)
		}
	}
	return persist, scratch
}

// FilledVolumes returns the value for app.DataVolumes.
func (i *Image) FilledVolumes() string {
	var filled []string
	for _, name := range slices.Sorted(maps.Keys(i.config.Volumes)) {
		if name = path.Join("/", name); app.Within(path.Dir(name), app.DataDir) && i.files.holdsFile(name) {
			filled = append(filled, name)
		}
	}
	return strings.Join(filled, ":")
}

func (t *tree) holdsFile(name string) bool {
	folder, err := t.folder(name, false)
	return err == nil && folder.holdsFile()
}

// holdsFile reports whether f is anything but a tree of empty folders.
func (f *file) holdsFile() bool {
	return f.children == nil || slices.ContainsFunc(slices.Collect(maps.Values(f.children)), (*file).holdsFile)
}

func (f *file) holdsPythonPackage(wanted string) bool {
	for name, child := range f.children {
		if name == wanted && child.children != nil && f.children["__init__.py"] == nil || child.holdsPythonPackage(wanted) {
			return true
		}
	}
	return false
}
