package service

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/known"
)

func TestAVariableWithAShellsNameReachesTheApp(t *testing.T) {
	seen := func(name string) string {
		s := Programs{}.Command(app.Release{Env: map[string]string{name: "mine"}}, []string{"/bin/sh", "-c", "printenv " + name})
		cmd := exec.CommandContext(t.Context(), s.Argv[0], s.Argv[1:]...)
		cmd.Env = s.Env
		printed, err := cmd.Output()
		require.NoError(t, err)
		return string(printed)
	}
	require.Equal(t, "mine\n", seen("DB_PWD"))
	value := seen("PWD")
	known.Bug(t, "shell-replaces-variables", func(t known.T) { require.Equal(t, "mine\n", value) })
}
