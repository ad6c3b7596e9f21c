package bundle

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestTheFolderOfAReleaseGivesNoDamagedByte(t *testing.T) {
	store, err := Open(filepath.Join(t.TempDir(), "node"), nil)
	require.NoError(t, err)
	source := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "price"), []byte("10"), 0o644))
	var archive bytes.Buffer
	require.NoError(t, Pack(&archive, source, nil))
	digest, err := store.Put(&archive, "")
	require.NoError(t, err)
	dir, err := store.Ensure(t.Context(), digest, nil)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "price"), []byte("90"), 0o644))

	dir, err = store.Ensure(t.Context(), digest, nil)
	require.NoError(t, err)
	price, err := os.ReadFile(filepath.Join(dir, "price"))
	known.Bug(t, "damaged-release-is-served", func(t known.T) { require.True(t, err != nil || string(price) == "10", "read %s", price) })
}
