package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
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

func TestNoFolderIsDroppedToFitTheLimit(t *testing.T) {
	var many []string
	for i := range app.MaxFolders {
		many = append(many, fmt.Sprint("/srv/", i))
	}
	choose := func(kept, volumes []string, flags ...string) error {
		w := writable{find: func(name string) (string, error) { return name, nil }, ownRoot: true, persist: volumes}
		return w.choose(project{persist: listFolders(nil, flags)}, app.Release{Persist: kept}, &client.Change{})
	}
	require.ErrorContains(t, choose(nil, append(many, "/tmp/a")), "--persist none")
	require.ErrorContains(t, choose(many, nil, "/a"), "--persist none")
	require.NoError(t, choose(many, many))
	require.NoError(t, choose(nil, append(many, "/tmp/a"), "/srv"))
	require.NoError(t, choose(many, many, noFolders, "/a"))
}
