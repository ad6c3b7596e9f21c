package service

import (
	"cmp"
	"maps"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// runtimeOptions are those with which a runtime does not mind a sleep, by variable.
var runtimeOptions = map[string]string{
	"RUBYOPT": "-r" + sandbox.RubyShim,
	// With time correction Erlang counts its system time on the monotonic clock, which
	// skips a long sleep beside a JVM, and any sleep on a node that is yet to be upgraded.
	"ERL_AFLAGS": "+c false",
}

// withRuntimeOptions adds runtimeOptions to the user's own.
func withRuntimeOptions(release app.Release) app.Release {
	env := map[string]string{}
	maps.Copy(env, release.Env)
	for name, option := range runtimeOptions {
		env[name] = strings.TrimSpace(cmp.Or(release.Env[name], release.ImageEnv[name]) + " " + option)
	}
	release.Env = env
	return release
}
