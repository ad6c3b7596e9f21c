package bundle_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/bundle"
)

func TestAListingHasBorrowedFilesAndOutlastsDamage(t *testing.T) {
	home, source, film := t.TempDir(), t.TempDir(), make([]byte, 2<<20)
	require.NoError(t, os.CopyFS(source, fstest.MapFS{"a/film": {Data: film}, "b/link": {Data: []byte("../a"), Mode: os.ModeSymlink}, "loop": {Data: []byte("loop"), Mode: os.ModeSymlink}}))
	root, err := os.OpenRoot(source)
	require.NoError(t, err)
	defer root.Close()
	restarted := func() *bundle.Store {
		store, err := bundle.Open(home, nil)
		require.NoError(t, err)
		return store
	}
	var digest string
	for range 2 {
		digest, err = restarted().ReceiveTree(t.Context(), bundle.Tree{Root: root, After: digest}, 0)
		require.NoError(t, err)
	}
	require.True(t, restarted().Borrows(digest))
	damage := func(name string) {
		require.NoError(t, os.WriteFile(filepath.Join(home, "v1", digest, name), []byte("damage"), 0o600))
	}
	for _, name := range []string{"files/a/film", "listing.gz", "archive.tar.zst"} {
		damage(name)
		listing, err := restarted().Listing(t.Context(), digest)
		require.NoError(t, err, name)
		at, entry, _ := listing.Find("b/link/film")
		require.Equal(t, "a/film", at)
		require.True(t, entry.Has(0, film[:bundle.BlockBytes]))
		for _, absent := range []string{"loop", "a/film/.", "../a/film", "a/other"} {
			_, _, found := listing.Find(absent)
			require.False(t, found, absent)
		}
	}
	damage("listing.gz")
	_, err = restarted().Listing(t.Context(), digest)
	require.Error(t, err)
}
