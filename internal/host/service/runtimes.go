package service

import (
	"cmp"
	"maps"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// withRuntimeOptions adds to the user's own options those with which a runtime does not mind a sleep.
func withRuntimeOptions(release app.Release) app.Release {
	own := func(name string) string { return cmp.Or(release.Env[name], release.ImageEnv[name]) }
	options := map[string]string{
		"RUBYOPT":      "-r" + sandbox.RubyShim,
		"NODE_OPTIONS": "--require " + sandbox.NodeShim,
		// With time correction Erlang counts its system time on the monotonic clock, which skips a sleep.
		"ERL_AFLAGS": "+c false",
	}
	commands := strings.Join(release.Web, " ")
	for _, worker := range release.Workers {
		commands += strings.Join(worker.Argv, " ")
	}
	if strings.Contains(own("NODE_OPTIONS")+commands, "-permission") {
		delete(options, "NODE_OPTIONS") // Node's permission model would refuse to read the shim
	}
	env := map[string]string{}
	maps.Copy(env, release.Env)
	for name, option := range options {
		env[name] = strings.TrimSpace(own(name) + " " + option)
	}
	release.Env = env
	return release
}
