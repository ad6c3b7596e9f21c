package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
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
	}
	s := Programs{}.Web(release, 8081)
	require.ElementsMatch(t, []string{"XDG_CACHE_HOME=/tmp/.cache", "NPM_CONFIG_CACHE=/tmp/.npm", "BUN_INSTALL_CACHE_DIR=/tmp/.bun/install/cache",
		"FORWARDED_ALLOW_IPS=127.0.0.1,::1,10.255.255.254",
		"PORT=8081", "DATABASE_URL=" + databaseURL, "PATH=/image", "MODE=user", "REDIS_URL=user", "HOME=/data", "LANG=C.UTF-8", "RUBYOPT=-r/.tidewell.rb",
		"ERL_AFLAGS=+c false"}, s.Env)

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
