package service

import (
	"cmp"
	"errors"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// FirstWebPort is the app's PORT, unless an older version still has it.
const FirstWebPort = 8080

// FixedPort returns the PORT that the user set, for an app that cannot be told another.
func FixedPort(release app.Release) (port int, fixed bool) {
	number, err := strconv.ParseUint(release.Env["PORT"], 10, 16)
	return int(number), err == nil && number != 0
}

// ErrPortTaken means that a release asks for a port of its stack's own.
var ErrPortTaken = errors.New("PORT is one that the app's database or cache uses: set another, or unset it")

// CheckPort is for a new release. One that is stored must still load, so that it can be replaced.
func CheckPort(release app.Release) error {
	if port, _ := FixedPort(release); slices.Contains([]int{PostgresPort, RedisPort, restoringPort, trialPort}, port) {
		return ErrPortTaken
	}
	return nil
}

// Web describes a release's server, listening on port unless the user fixed another.
func (p Programs) Web(release app.Release, port int) Service {
	if own, fixed := FixedPort(release); fixed {
		port = own
	}
	fitted := withRuntimeOptions(WithHome(release))
	s := p.Command(fitted, release.Web)
	s.Env = append(s.Env, "PORT="+strconv.Itoa(port))
	s.Argv, s.Workers = withWorkers(s.Argv, fitted.Workers), release.Workers
	s.Port = port
	s.BootTimeout = 60 * time.Second
	s.StopSignal, s.StopAll, s.StopTimeout = syscall.SIGTERM, true, 10*time.Second
	if len(release.Workers) > 0 {
		s.StopTimeout = workersStopTimeout
	}
	return s
}

// Addresses returns the variables that lead to a stack's own database and cache, which are the same in every stack.
func Addresses(release app.Release) map[string]string {
	database := databaseURL
	if release.ImageEnv[app.PlainDatabaseURL] != "" {
		database, _, _ = strings.Cut(database, "?")
	}
	return map[string]string{"DATABASE_URL": database, "REDIS_URL": redisURL}
}

// Command describes any command that runs with a release's files and environment.
func (p Programs) Command(release app.Release, argv []string) Service {
	env, dir := baseEnv(), path.Join("/", release.WorkDir)
	if !release.OwnRoot {
		dir = sandbox.AppDir
		env["PATH"] = p.PostgresBin + ":" + SystemPath
		env["LANG"] = "C.UTF-8"
	}
	maps.Copy(env, release.ImageEnv)
	maps.Copy(env, Addresses(release))
	maps.Copy(env, release.Env)
	env["PATH"] = strings.Join(append(slices.Clone(release.Path), env["PATH"]), ":")
	trustProxy(env)
	delete(env, "PORT") // only the server gets one
	return Service{
		User: "app",
		Limits: sandbox.Limits{
			MemoryBytes: cmp.Or(release.Limits.MemoryBytes, app.DefaultMemoryBytes),
			CPUs:        release.Limits.CPUs,
			Processes:   cmp.Or(release.Limits.Processes, app.DefaultProcesses),
		},
		Argv: withoutIdleShell(argv),
		Env:  envList(env),
		Dir:  dir,
	}
}

var (
	// plainWord names the same program however a shell expands it.
	plainWord = regexp.MustCompile(`^[\w./][\w./+-]*$`)
	// shellWords are run by dash, ash or bash itself. A program of the same name may differ, or be missing.
	shellWords = strings.Fields(`. alias bg bind break builtin caller case cd chdir command compgen complete compopt continue coproc declare dirs
		disown echo enable eval exec exit export false fc fg for function getopts hash help history if jobs kill let local logout mapfile popd
		printf pushd pwd read readarray readonly return select set shift shopt source suspend test time times trap true type typeset ulimit
		umask unalias unset until wait while`)
)

// withoutIdleShell makes a shell that runs one plain command replace itself with it.
// Left in place, the shell would cost a process at each wake.
func withoutIdleShell(argv []string) []string {
	if len(argv) != 3 || argv[0] != "/bin/sh" || argv[1] != "-c" || strings.ContainsAny(argv[2], ";&|(`\n") {
		return argv
	}
	words := strings.Fields(argv[2])
	if len(words) == 0 || !plainWord.MatchString(words[0]) || slices.Contains(shellWords, words[0]) {
		return argv
	}
	return []string{argv[0], argv[1], "exec " + argv[2]}
}

// Path returns the folders in which the service's program is looked for.
func (s Service) Path() []string {
	for _, variable := range s.Env {
		if value, found := strings.CutPrefix(variable, "PATH="); found {
			return strings.Split(value, ":")
		}
	}
	return nil
}

func envList(env map[string]string) []string {
	var list []string
	for _, name := range slices.Sorted(maps.Keys(env)) {
		list = append(list, name+"="+env[name])
	}
	return list
}
