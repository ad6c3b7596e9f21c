package service

import (
	"maps"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// ScratchFolders are where tools keep, in a home, their caches, or the sockets and pid files of one run.
var ScratchFolders = []string{".bun", ".cache", ".gunicorn", ".node-gyp", ".npm", ".pm2", ".yarn"}

// ScratchDir is where those really are.
const ScratchDir = sandbox.TempDir

// WithHome gives a release its home on the volume, and sends the usual caches elsewhere. One that names its own home keeps its caches there.
func WithHome(release app.Release) app.Release {
	if release.Env["HOME"] != "" || release.ImageEnv["HOME"] != "" {
		return release
	}
	env := map[string]string{
		"HOME":                  sandbox.DataDir,
		"XDG_CACHE_HOME":        ScratchDir + "/.cache",
		"NPM_CONFIG_CACHE":      ScratchDir + "/.npm",
		"BUN_INSTALL_CACHE_DIR": ScratchDir + "/.bun/install/cache",
	}
	maps.Copy(env, release.ImageEnv)
	release.ImageEnv = env
	return release
}

// HomeIsData reports whether the service's home is the volume, as programs that ask /etc/passwd must find too.
func (s Service) HomeIsData() bool { return slices.Contains(s.Env, "HOME="+sandbox.DataDir) }

// HasScratchInHome reports whether the service has the home and the caches that WithHome gives.
func (s Service) HasScratchInHome() bool {
	return s.HomeIsData() && slices.Contains(s.Env, "XDG_CACHE_HOME="+ScratchDir+"/.cache")
}
