package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/client"
)

func TestScratchTakesNoFolderOffThePersistedOnes(t *testing.T) {
	choose := func(scratch string, persistFlags ...string) error {
		w := writable{find: inFolder(t.TempDir())}
		p := project{persist: listFolders(nil, persistFlags), scratch: listFolders(nil, []string{scratch})}
		return w.choose(p, app.Release{Persist: []string{"/app/var/up"}}, &client.Change{})
	}
	for _, scratch := range []string{"var", "var/up", "var/up/cache"} {
		require.ErrorContains(t, choose(scratch), "/app/var/up is persisted")
		require.NoError(t, choose(scratch, noFolders))
	}
	require.NoError(t, choose("var/cache"))
}
