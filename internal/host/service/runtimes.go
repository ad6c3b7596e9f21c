package service

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// permissionFlag turns on Node's permission model, which would refuse to read the shim. It may stand in a line for the shell.
var permissionFlag = regexp.MustCompile(`(^|[\s"'=])--(experimental[-_])?permission($|[\s"'=;])`)

// archiveFlag has a JVM write an archive of its classes, which it refuses to do beside an agent.
var archiveFlag = regexp.MustCompile(`-Xshare:dump|-XX:(ArchiveClassesAtExit=|\+AutoCreateSharedArchive|\+RecordDynamicDumpInfo|AOTMode=(record|create)|AOTCacheOutput=)`)

func archivesClasses(release app.Release) bool {
	texts := slices.Concat(release.Web, slices.Collect(maps.Values(release.Env)), slices.Collect(maps.Values(release.ImageEnv)))
	for _, worker := range release.Workers {
		texts = append(texts, worker.Argv...)
	}
	return slices.ContainsFunc(texts, archiveFlag.MatchString)
}

// unbuffered has Python write each line as it is printed. Into a pipe it would wait for 8 KB, and lose them at a stop.
const unbuffered = "PYTHONUNBUFFERED"

const requireNodeShim = "--require " + sandbox.NodeShim

func takesNodeShim(ownOptions string, argv []string) bool {
	return !permissionFlag.MatchString(ownOptions) && !slices.ContainsFunc(argv, permissionFlag.MatchString)
}

// withRuntimeOptions adds to the user's own options those with which a runtime does not mind a sleep.
// Workers inherit the server's, so one that needs others gets a command that sets them.
func withRuntimeOptions(release app.Release) app.Release {
	own := release.Variable
	options := map[string]string{
		"RUBYOPT":           "-r" + sandbox.RubyShim,
		"NODE_OPTIONS":      requireNodeShim,
		"JAVA_TOOL_OPTIONS": "-agentpath:" + sandbox.JavaShim,
		// With time correction Erlang counts its system time on the monotonic clock, which skips a sleep.
		"ERL_AFLAGS": "+c false",
	}
	if !takesNodeShim(own("NODE_OPTIONS"), release.Web) {
		delete(options, "NODE_OPTIONS")
	}
	if archivesClasses(release) {
		delete(options, "JAVA_TOOL_OPTIONS")
	}
	release.Workers = slices.Clone(release.Workers)
	for i, worker := range release.Workers {
		if takes := takesNodeShim(own("NODE_OPTIONS"), worker.Argv); takes != (options["NODE_OPTIONS"] != "") {
			value := own("NODE_OPTIONS")
			if takes {
				value = strings.TrimSpace(value + " " + requireNodeShim)
			}
			release.Workers[i].Argv = append([]string{"/bin/sh", "-c", `export NODE_OPTIONS="$0"; exec "$@"`, value}, withoutIdleShell(worker.Argv)...)
		}
	}
	env := map[string]string{}
	if _, isSet := release.ImageEnv[unbuffered]; !isSet {
		env[unbuffered] = "1"
	}
	maps.Copy(env, release.Env)
	for name, option := range options {
		env[name] = strings.TrimSpace(own(name) + " " + option)
	}
	release.Env = env
	return release
}

// WithNodeShim lets a command reach the database as its server does.
func WithNodeShim(release app.Release, argv []string) app.Release {
	if own := release.Variable("NODE_OPTIONS"); takesNodeShim(own, argv) {
		env := map[string]string{}
		maps.Copy(env, release.Env)
		env["NODE_OPTIONS"] = strings.TrimSpace(own + " " + requireNodeShim)
		release.Env = env
	}
	return release
}
