package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
)

func TestAReferenceLastsUntilItsVariableIsSetAgain(t *testing.T) {
	r := app.Release{Bundle: "files"}
	apply := func(c client.Change) string {
		var err error
		r, err = c.Apply(r)
		require.NoError(t, err)
		return r.Env["A"]
	}
	fromFile := client.Change{FileEnv: map[string]string{"A": "${REDIS_URL} $${REDIS_URL}"}, Refer: []string{"A"}}
	require.Equal(t, "redis://127.0.0.1:6379 ${REDIS_URL}", apply(fromFile))
	require.Equal(t, "${DATABASE_URL} ${REDIS_URL}", apply(client.Change{SetEnv: map[string]string{"REDIS_URL": "${DATABASE_URL}"}}), "text is never resolved")
	require.Equal(t, "redis://127.0.0.1:6379 ${REDIS_URL}", apply(client.Change{UnsetEnv: []string{"REDIS_URL"}}))
	require.Equal(t, "mine", apply(client.Change{SetEnv: map[string]string{"A": "mine"}}))
	require.Equal(t, "mine", apply(fromFile))

	apply(client.Change{SetEnv: fromFile.FileEnv, Refer: fromFile.Refer})
	require.Empty(t, fromFile.Overruled(r))
	require.Equal(t, "redis://127.0.0.1:6379 ${REDIS_URL}", apply(client.Change{FileEnv: fromFile.FileEnv}), "a .env's line is text, and no repeat of a reference")
	apply(client.Change{UnsetEnv: []string{"A"}})
	require.Empty(t, r.Env)
}

func TestReferencesCannotPassTheLimitOfTheEnvironment(t *testing.T) {
	for _, sizes := range [][2]int{{100, 2000}, {400_000, 40_000}, {0, 40_000}} {
		env := map[string]string{"REDIS_URL": strings.Repeat("x", sizes[0]), "A": strings.Repeat("${REDIS_URL}", sizes[1])}
		_, err := client.Change{SetEnv: env, Refer: []string{"A"}}.Apply(app.Release{Bundle: "files"})
		require.ErrorContains(t, err, "131072")
	}
}
