package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/user/detect"
)

func TestABlankInAFileLeavesAnAppItsSecret(t *testing.T) {
	deploy := func(current app.Release, inFile string) app.Release {
		change := client.Change{FileEnv: map[string]string{"KEY": inFile}}
		addSecret(detect.App{Secret: "KEY"}, current, &change)
		next, err := change.Apply(current)
		require.NoError(t, err)
		return next
	}
	first := deploy(app.Release{Bundle: "files"}, "")
	require.NotEmpty(t, first.Env["KEY"])
	require.Equal(t, first.Env, deploy(first, "").Env)
	require.Equal(t, "own", deploy(first, "own").Env["KEY"])
}
