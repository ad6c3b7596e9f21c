package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/user/detect"
)

func TestABackupHoldsVariablesAndFoldersForItsOwnerAlone(t *testing.T) {
	folder := t.TempDir()
	release := app.Release{Env: map[string]string{"KEY": "a'b\"\n${c} #d\\", "a.b-c": "", "LARGE": strings.Repeat("x", 100<<10)}, Persist: []string{"/app/up loads"}}
	require.NoError(t, saveRelease(folder, release))
	saved, err := readRelease(folder)
	require.NoError(t, err)
	require.Equal(t, release, saved)
	info, err := os.Stat(filepath.Join(folder, variablesFile))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())

	saved, err = readRelease(t.TempDir())
	require.NoError(t, err, "an earlier release's backup has neither")
	require.Zero(t, saved)
}

func TestARestoreRefusesAnotherGeneratedKey(t *testing.T) {
	withNewKey := func() app.Release {
		change := client.Change{FileEnv: map[string]string{"MAIL": "a"}}
		addSecret(detect.App{Secret: "KEY"}, app.Release{}, &change)
		return app.Release{Env: overlaid(change.FileEnv, change.SetEnv)}
	}
	saved, chosen := withNewKey(), app.Release{Env: map[string]string{"KEY": "mine"}}
	require.NoError(t, compareReleases(saved, saved, false, io.Discard))
	for _, current := range []app.Release{withNewKey(), chosen, {}} {
		require.ErrorContains(t, compareReleases(saved, current, false, io.Discard), "another KEY,")
	}
	require.Error(t, compareReleases(chosen, withNewKey(), false, io.Discard))

	var notes strings.Builder
	saved.Persist = []string{"/app/uploads", "/app/media/photos"}
	require.NoError(t, compareReleases(saved, app.Release{Persist: []string{"/app/media"}}, true, &notes))
	require.Regexp(t, `^These .*: KEY, MAIL.\n.*--persist /app/uploads.\n$`, notes.String())
}
