package service

import (
	"maps"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// CacheFolders are where tools keep, in a home, what they can make again. Two versions of an app can share them.
var CacheFolders = []string{".bun", ".cache", ".node-gyp", ".npm", ".yarn"}

// WithHome gives a release its home on the volume, and sends the usual caches elsewhere. One that names its own home keeps its caches there.
func WithHome(release app.Release) app.Release {
	if release.Env["HOME"] != "" || release.ImageEnv["HOME"] != "" {
		return release
	}
	env := map[string]string{
		"HOME":                  sandbox.DataDir,
		"XDG_CACHE_HOME":        sandbox.TempDir + "/.cache",
		"NPM_CONFIG_CACHE":      sandbox.TempDir + "/.npm",
		"BUN_INSTALL_CACHE_DIR": sandbox.TempDir + "/.bun/install/cache",
	}
	maps.Copy(env, release.ImageEnv)
	release.ImageEnv = env
	return release
}

// HomeIsData reports whether the service's home is the volume, as programs that ask /etc/passwd must find too.
func (s Service) HomeIsData() bool { return slices.Contains(s.Env, "HOME="+sandbox.DataDir) }
