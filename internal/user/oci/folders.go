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
	if !path.IsAbs(name) {
		name = path.Join("/", i.WorkDir, name)
	}
	if name = path.Clean(name); app.Within(path.Dir(name), app.DataDir, app.TempDir) {
		return name, nil // making it would put something in the image's
	}
	_, found, err := i.files.follow(name, true)
	if err != nil {
		return "", fmt.Errorf("only a folder can be made writable: %w", err)
	}
	return found, nil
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

// leftInHomes is what distributions and package managers leave in a home, and no app needs.
var leftInHomes = strings.Fields(`.ash_history .bash_history .bash_logout .bash_profile .bashrc .cshrc .face .face.icon .profile .tcshrc .zshrc
	.cache .gnupg .node-gyp .npm .python_history .wget-hsts .yarn`)

// UseOwnHome sets HOME as Docker does, to that of the image's USER, if anything is installed there. Otherwise the app is better off with a writable one.
func (i *Image) UseOwnHome() bool {
	home := i.userHome()
	folder, err := i.files.folder(home, false)
	if err != nil || i.Env["HOME"] != "" || home == "/" || app.Within(home, app.DataDir, app.TempDir) {
		return false
	}
	for name, entry := range folder.children {
		if strings.HasPrefix(name, ".") && !slices.Contains(leftInHomes, name) && entry.holdsFile() {
			env := map[string]string{"HOME": home, "XDG_CACHE_HOME": app.TempDir + "/.cache", "NPM_CONFIG_CACHE": app.TempDir + "/.npm"}
			if cache := folder.children[".cache"]; cache != nil && cache.holdsFile() { // such as a browser or a model
				delete(env, "XDG_CACHE_HOME")
			}
			maps.Copy(env, i.Env)
			maps.Copy(i.Env, env)
			return true
		}
	}
	return false
}

func (i *Image) userHome() string {
	const maxBytes = 1 << 20
	user, _, _ := strings.Cut(i.config.User, ":")
	if _, passwd := i.files.lookUp("/etc/passwd"); passwd != nil {
		text, _ := io.ReadAll(io.NewSectionReader(i.files.spool, passwd.spooled, min(passwd.header.Size, maxBytes)))
		for line := range strings.Lines(string(text)) {
			if fields := strings.Split(line, ":"); len(fields) == 7 && (fields[0] == user || fields[2] == user || user == "" && fields[2] == "0") {
				return path.Join("/", fields[5])
			}
		}
	}
	return "/"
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
