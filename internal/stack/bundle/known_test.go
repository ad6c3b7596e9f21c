package bundle_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
	"tidewell/internal/stack/bundle"
)

func TestAnAppCannotReadAFileThatHasChangedOnTheDisk(t *testing.T) {
	t.Parallel()
	store := open(t, nil)
	digest := receive(t, store, bundle.Tree{}, map[string]string{"price": "100"}, time.Unix(1e9, 0))
	require.NoError(t, os.WriteFile(filepath.Join(dirOf(store, digest), "price"), []byte("900"), 0o644))
	dir, err := store.Ensure(t.Context(), digest, nil) // as a wake does
	require.NoError(t, err)
	read, _ := os.ReadFile(filepath.Join(dir, "price"))
	known.Bug(t, "damaged-release-is-served", func(t known.T) { require.NotEqual(t, "900", string(read)) })
}
