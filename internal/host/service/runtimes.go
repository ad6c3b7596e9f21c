package service

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// permissionFlag turns on Node's permission model, which would refuse to read the shim. It may stand in a line for the shell.
var permissionFlag = regexp.MustCompile(`(^|[\s"'=])--(experimental[-_])?permission($|[\s"'=;])`)

// withRuntimeOptions adds to the user's own options those with which a runtime does not mind a sleep.
func withRuntimeOptions(release app.Release) app.Release {
	own := func(name string) string { return cmp.Or(release.Env[name], release.ImageEnv[name]) }
	options := map[string]string{
		"RUBYOPT":      "-r" + sandbox.RubyShim,
		"NODE_OPTIONS": "--require " + sandbox.NodeShim,
		// With time correction Erlang counts its system time on the monotonic clock, which skips a sleep.
		"ERL_AFLAGS": "+c false",
	}
	words := append([]string{own("NODE_OPTIONS")}, release.Web...)
	for _, worker := range release.Workers {
		words = append(words, worker.Argv...)
	}
	if slices.ContainsFunc(words, permissionFlag.MatchString) {
		delete(options, "NODE_OPTIONS")
	}
	env := map[string]string{}
	maps.Copy(env, release.Env)
	for name, option := range options {
		env[name] = strings.TrimSpace(own(name) + " " + option)
	}
	release.Env = env
	return release
}
