package bundle_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/bundle"
)

func TestAddedFoldersLeaveEveryFileAndItsTime(t *testing.T) {
	t.Parallel()
	store, err := bundle.Open(t.TempDir(), nil)
	require.NoError(t, err)
	pooled(t, store, "", appNamed("other"), 1e9)
	files := appNamed("own")
	own := pooled(t, store, "", files, 2e9)

	for _, after := range []string{own, ""} {
		wider, err := store.WithFolders(t.Context(), own, []string{"var/uploads", "node_modules/.cache"}, after, 0)
		require.NoError(t, err)
		requireSound(t, store, wider, files, 2e9)
		require.Len(t, contents(t, dirOf(store, wider)), len(files))
		require.True(t, stat(t, store, wider, "var/uploads").IsDir() && stat(t, store, wider, "node_modules/.cache").IsDir())
		require.Equal(t, after != "", os.SameFile(stat(t, store, own, "main"), stat(t, store, wider, "main")))
	}
}
