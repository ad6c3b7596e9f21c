package service

import (
	"maps"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// ScratchFolders are where tools keep, in a home, their caches, or the sockets and pid files of one run.
var ScratchFolders = []string{".bun", ".cache", ".gunicorn", ".node-gyp", ".npm", ".pm2", ".yarn"}

// ScratchDir is where those really are.
const ScratchDir = sandbox.TempDir

var homeEnv = map[string]string{
	"HOME":                  sandbox.DataDir,
	"XDG_CACHE_HOME":        ScratchDir + "/.cache",
	"NPM_CONFIG_CACHE":      ScratchDir + "/.npm",
	"BUN_INSTALL_CACHE_DIR": ScratchDir + "/.bun/install/cache",
}

// WithHome gives a release its home on the volume, and sends the usual caches elsewhere. One that names its own home keeps its caches there.
func WithHome(release app.Release) app.Release { return withDefaultHome(release, homeEnv) }

// WithTempHome gives a release the home that it has on nodes of the oldest level, unless it names its own.
func WithTempHome(release app.Release) app.Release {
	return withDefaultHome(release, map[string]string{"HOME": sandbox.TempDir})
}

// WithoutHome undoes WithHome.
func WithoutHome(release app.Release) app.Release {
	env := maps.Clone(release.ImageEnv)
	maps.DeleteFunc(env, func(name, value string) bool { return value != "" && homeEnv[name] == value })
	if len(env)+len(homeEnv) == len(release.ImageEnv) {
		release.ImageEnv = env
	}
	return release
}

func withDefaultHome(release app.Release, defaults map[string]string) app.Release {
	if release.Env["HOME"] != "" || release.ImageEnv["HOME"] != "" {
		return release
	}
	env := maps.Clone(defaults)
	maps.Copy(env, release.ImageEnv)
	release.ImageEnv = env
	return release
}

// Home returns the value of HOME, which programs that ask /etc/passwd must find too.
func (s Service) Home() string {
	for _, variable := range s.Env {
		if home, found := strings.CutPrefix(variable, "HOME="); found {
			return home
		}
	}
	return ""
}

// HasScratchInHome reports whether the service has the home and the caches that WithHome gives.
func (s Service) HasScratchInHome() bool {
	return s.Home() == sandbox.DataDir && slices.Contains(s.Env, "XDG_CACHE_HOME="+ScratchDir+"/.cache")
}
