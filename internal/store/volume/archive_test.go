package volume

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArchiveKeepsSmallHoles(t *testing.T) {
	f := newFixture(t)
	content := append([]byte("head"), make([]byte, 200_000)...)
	file := f.create("series")
	_, err := file.Write(content[:4])
	require.NoError(t, err)
	require.NoError(t, file.Truncate(int64(len(content))))
	require.NoError(t, file.Sync())
	snapshot, err := f.store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	var archive bytes.Buffer
	require.NoError(t, snapshot.WriteTar(t.Context(), &archive, "none"))

	dir := t.TempDir()
	unpack := exec.Command("tar", "-C", dir, "-x")
	unpack.Stdin = &archive
	require.NoError(t, unpack.Run())
	got, err := os.ReadFile(filepath.Join(dir, "series"))
	require.NoError(t, err)
	require.Equal(t, content, got)
	var info syscall.Stat_t
	require.NoError(t, syscall.Stat(filepath.Join(dir, "series"), &info))
	require.Less(t, info.Blocks*512, int64(len(content)/2))
}
