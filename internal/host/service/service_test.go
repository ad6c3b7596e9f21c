package service

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/known"
)

// Booting, probing and stopping are tested with the real programs in package host.

func TestOnlyPlainCommandsReplaceTheirShell(t *testing.T) {
	for script, replaced := range map[string]bool{
		"node server.js --port=$PORT": true,
		"read x":                      false,
		`echo "a\nb"`:                 false,
		"'echo' a":                    false,
		"$COMMAND":                    false,
		"> log":                       false,
		"exec puma":                   false,
		"DEBUG=1 node server.js":      false,
		"./migrate && ./serve":        false,
		"worker & server":             false,
		"":                            false,
	} {
		got := withoutIdleShell([]string{"/bin/sh", "-c", script})[2]
		require.Equal(t, replaced, got == "exec "+script, script)
		require.Equal(t, !replaced, got == script, script)
	}
}

func TestEnvironmentOrder(t *testing.T) {
	release := app.Release{
		ImageEnv: map[string]string{"PORT": "1", "DATABASE_URL": "image", "PATH": "/image", "MODE": "image"},
		Env:      map[string]string{"REDIS_URL": "user", "MODE": "user"},
		Limits:   app.Limits{CPUs: 1},
	}
	s := Programs{}.Web(release, 8081)
	require.ElementsMatch(t, []string{"XDG_CACHE_HOME=/tmp/.cache", "NPM_CONFIG_CACHE=/tmp/.npm", "BUN_INSTALL_CACHE_DIR=/tmp/.bun/install/cache",
		"FORWARDED_ALLOW_IPS=127.0.0.1,::1,10.255.255.254,fdff:ffff:ffff::fe",
		"PORT=8081", "DATABASE_URL=" + databaseURL, "PATH=/image", "MODE=user", "REDIS_URL=user", "HOME=/data", "LANG=C.UTF-8", "RUBYOPT=-r/.tidewell.rb",
		"NODE_OPTIONS=--require /.tidewell.cjs", "ERL_AFLAGS=+c false", "PYTHONUNBUFFERED=1", "OMP_NUM_THREADS=1", "PYTHON_CPU_COUNT=1",
		"JAVA_TOOL_OPTIONS=-agentpath:/.tidewell-jvm.so"}, s.Env)

	release.Env["PORT"] = "80"
	s = Programs{}.Web(release, 8081)
	require.Equal(t, 80, s.Port)
	require.Contains(t, s.Env, "PORT=80")
}

func TestParseSession(t *testing.T) {
	for title, want := range map[string]Session{
		"postgres: app app 127.0.0.1(4711) idle\x00\x00   ":     Idle,
		"postgres: app app 127.0.0.1(4711) idle in transaction": InTransaction,
		"postgres: app app 127.0.0.1(4711) UPDATE waiting":      InTransaction,
		"postgres: checkpointer ":                               NotASession,
		"":                                                      NotASession,
	} {
		require.Equal(t, want, ParseSession(title), title)
	}
}

func TestNodeGetsNoShimUnderItsPermissionModel(t *testing.T) {
	s := Programs{}.Web(app.Release{Web: []string{"node", "--permission", "--allow-fs-read=/app", "server.js"}}, FirstWebPort)
	require.NotContains(t, strings.Join(s.Env, " "), "NODE_OPTIONS")
}

func TestAJVMThatArchivesItsClassesGetsNoAgent(t *testing.T) {
	for _, release := range []app.Release{
		{Web: []string{"java", "-XX:ArchiveClassesAtExit=/tmp/a.jsa", "-jar", "a.jar"}},
		{Web: []string{"/bin/sh", "-c", "java -Xshare:dump && java -jar a.jar"}},
		{Web: []string{"bin/start"}, Env: map[string]string{"JAVA_OPTS": "-XX:+AutoCreateSharedArchive"}},
		{Web: []string{"bin/start"}, ImageEnv: map[string]string{"JAVA_TOOL_OPTIONS": "-XX:+AutoCreateSharedArchive"}},
	} {
		require.NotContains(t, strings.Join(Programs{}.Web(release, FirstWebPort).Env, " "), "agentpath", release)
	}
}

func TestAStartScriptReadsJavasVersion(t *testing.T) {
	script := exec.Command("/bin/sh", "-c", "java -version 2>&1 | head -1")
	script.Env = Programs{}.Web(app.Release{Web: []string{"bin/start"}}, FirstWebPort).Env
	first, err := script.Output()
	require.NoError(t, err)
	known.Bug(t, "jvm-agent-upsets-scripts", func(t known.T) { require.NotContains(t, string(first), "Picked up") })
}

func TestOnlyItsOwnPermissionFlagTakesNodesShimFromACommand(t *testing.T) {
	takesShim := map[string]bool{
		"node sync-permissions.js": true, "node job.js --permissions=all": true, "./check --permission-file x": true,
		"node --experimental-permission job.js": false, "OPTIONS='--permission' node job.js": false,
	}
	options := map[bool]string{true: "--own --require /.tidewell.cjs", false: "--own"}
	for server := range takesShim {
		for worker := range takesShim {
			release := withRuntimeOptions(app.Release{
				Env: map[string]string{"NODE_OPTIONS": "--own"}, Web: []string{"/bin/sh", "-c", server},
				Workers: []app.Worker{{Argv: []string{"/bin/sh", "-c", "printf %s \"$NODE_OPTIONS\" # " + worker}}},
			})
			require.Equal(t, options[takesShim[server]], release.Env["NODE_OPTIONS"], server)
			command := exec.Command(release.Workers[0].Argv[0], release.Workers[0].Argv[1:]...)
			command.Env = envList(release.Env)
			seen, err := command.Output()
			require.NoError(t, err)
			require.Equal(t, options[takesShim[worker]], string(seen), worker)
		}
	}
}

func TestAnEmptyVariableClearsTheImagesOptions(t *testing.T) {
	release := app.Release{Env: map[string]string{"NODE_OPTIONS": ""}, ImageEnv: map[string]string{"NODE_OPTIONS": "--images"}}
	require.Equal(t, requireNodeShim, withRuntimeOptions(release).Env["NODE_OPTIONS"])
	require.Equal(t, requireNodeShim, WithNodeShim(release, nil).Env["NODE_OPTIONS"])
}
