package bundle_test

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/bundle"
)

func TestASearchOfAFolderWaitsForNoPipe(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, syscall.Mkfifo(filepath.Join(dir, "pipe"), 0o600))
	names, err := fs.Glob(bundle.DirFS(dir), "*/a")
	require.NoError(t, err)
	require.Empty(t, names)
}
