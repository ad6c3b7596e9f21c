package oci

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"tidewell/internal/app"
)

// These are what distributions and package managers leave in a home and in its .cache, and no app needs.
var (
	leftInHomes = strings.Fields(`.ash_history .bash_history .bash_logout .bash_profile .bashrc .cshrc .face .face.icon .profile .tcshrc .zshrc
		.gnupg .node-gyp .npm .python_history .wget-hsts .yarn`)
	leftInCaches = strings.Fields(`Microsoft composer go-build node-gyp pip pnpm uv yarn`)
)

// ChooseHome sets HOME as Docker does, to that of the image's USER, if anything is installed or persisted there. Otherwise the app is better off with /data.
// But a home in which the app may have files, if it has one, never moves by itself. It needs Writable.
func (i *Image) ChooseHome(used string, notices io.Writer) error {
	if named := i.Env["HOME"]; named != "" {
		if used != "" && path.Clean(named) != path.Clean(used) {
			return fmt.Errorf("the image sets HOME to %s, but the app's has been %s, where it may have files: give -e HOME=%[2]s to keep those, or -e HOME=%[1]s", named, used)
		}
		return nil
	}
	fitting := app.DataDir
	if own := i.userHome(); i.needsHome(own) {
		fitting = own
	}
	switch home := cmp.Or(used, fitting); {
	case home != fitting && fitting != app.DataDir:
		fmt.Fprintf(notices, "HOME stays %s, where the app may have files. Give -e HOME=%s if it needs what the image has there.\n", home, fitting)
	case home != app.DataDir:
		fmt.Fprintf(notices, "HOME is %s, as in the image. Give --persist %[1]s if the app writes there, or -e HOME=/data.\n", home)
	}
	i.setHome(cmp.Or(used, fitting))
	return nil
}

func (i *Image) needsHome(home string) bool {
	folder, err := i.files.folder(home, false)
	if err != nil || home == "/" || app.Within(home, app.DataDir, app.TempDir) {
		return false
	}
	work := i.whole(".")
	for name, entry := range folder.children {
		// Without a dot, a file is such as an installer's log, and a folder may be the app's code.
		isOther := !strings.HasPrefix(name, ".") && (entry.children == nil || work == home || app.Within(work, path.Join(home, name)))
		if !isOther && name != ".cache" && !slices.Contains(leftInHomes, name) && entry.holdsFile() {
			return true
		}
	}
	return i.hasOwnCache(home) || slices.ContainsFunc(i.Writable, func(folder string) bool {
		return app.Within(folder, home) && (work == home || !app.Within(folder, work))
	})
}

// hasOwnCache reports whether ~/.cache has something such as a browser or a model.
func (i *Image) hasOwnCache(home string) bool {
	cache, err := i.files.folder(path.Join(home, ".cache"), false)
	return err == nil && slices.ContainsFunc(slices.Collect(maps.Keys(cache.children)), func(name string) bool {
		return !slices.Contains(leftInCaches, name) && cache.children[name].holdsFile()
	})
}

func (i *Image) setHome(home string) {
	if home == app.DataDir { // the node's default
		return
	}
	env := map[string]string{"HOME": home, "NPM_CONFIG_CACHE": app.TempDir + "/.npm"}
	if !i.files.holdsFile(path.Join(home, ".cache")) {
		env["XDG_CACHE_HOME"] = app.TempDir + "/.cache"
	}
	maps.Copy(env, i.Env)
	maps.Copy(i.Env, env)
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
