package bundle_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/bundle"
	"tidewell/internal/store/mask"
)

func TestARevertThatWasBuiltBesideItsDeployIsNewerThanIt(t *testing.T) {
	t.Parallel()
	store := open(t, nil)
	with := func(page string) map[string]string { return map[string]string{"lib": library, "page": page} }
	first := receive(t, store, bundle.Tree{}, with("good"), time.Unix(1e9, 0))
	bad := receive(t, store, bundle.Tree{After: first}, with("evil"), time.Unix(1e9+10, 0))
	revert := receive(t, store, bundle.Tree{After: first}, with("good"), time.Unix(1e9+20, 0))

	dated, err := store.DatedAfter(t.Context(), revert, bad, 0)
	require.NoError(t, err)
	require.Equal(t, with("good"), contents(t, dirOf(store, dated)))
	require.Greater(t, mask.TimeOf(dirOf(store, dated), "page").Unix(), int64(1e9+10))
	require.EqualValues(t, 1e9, mask.TimeOf(dirOf(store, dated), "lib").Unix())

	same, err := store.DatedAfter(t.Context(), bad, first, 0)
	require.NoError(t, err)
	require.Equal(t, bad, same)
}

func TestAFileIsNotBorrowedFromBehindALink(t *testing.T) {
	t.Parallel()
	store, dir := open(t, nil), t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(dir, "node_modules/.store"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "node_modules/.store/large"), []byte(unpackable), 0o644))
	require.NoError(t, os.Symlink(".store", filepath.Join(dir, "node_modules/a")))
	root, err := os.OpenRoot(dir)
	require.NoError(t, err)
	defer root.Close()
	linked, err := store.ReceiveTree(t.Context(), bundle.Tree{Root: root}, 0)
	require.NoError(t, err)
	require.NoError(t, store.Pool(t.Context(), linked))

	copied := pooled(t, store, linked, map[string]string{large: unpackable}, 2e9)
	require.EqualValues(t, 2e9, mask.TimeOf(dirOf(store, copied), large).Unix())
}
