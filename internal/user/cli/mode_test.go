package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/client"
	"tidewell/internal/user/detect"
)

func TestAModesFileCountsWhateverNamesIt(t *testing.T) {
	dir, p := t.TempDir(), project{dotenv: map[string]string{"API": ""}}
	require.NoError(t, os.WriteFile(dir+"/.env.stage", []byte("API=stage"), 0o644))
	for _, mode := range []string{"$STAGE", "${STAGE:-live}", "${UNSET:-stage}"} {
		change := client.Change{FileEnv: p.dotenv}
		yieldToProduction(dir, p, detect.App{Mode: mode, ProductionNames: []string{""}}, app.Release{Env: map[string]string{"STAGE": "stage"}}, &change)
		require.Empty(t, change.FileEnv, mode)
	}
	require.Error(t, checkModes(dir, p, detect.App{PossibleModes: []string{"stage"}, ProductionNames: []string{""}}, app.Release{}, client.Change{FileEnv: p.dotenv}))
}
