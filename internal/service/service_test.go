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

func TestUsersOverrideAllButThePort(t *testing.T) {
	env := Programs{}.Web(app.Release{Env: map[string]string{"PORT": "1", "REDIS_URL": "elsewhere"}}, 8081).Env
	require.Subset(t, env, []string{"PORT=8081", "REDIS_URL=elsewhere", "DATABASE_URL=" + databaseURL})
	require.NotContains(t, env, "PORT=1")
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
