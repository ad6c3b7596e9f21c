package machine

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newDisk(t *testing.T) *Disk {
	t.Helper()
	dir := t.TempDir()
	disk, err := NewDisk(filepath.Join(dir, "disk"), filepath.Join(dir, "mount"), 64<<20)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	return disk
}

func TestPowerLossDropsWhatWasNotSynced(t *testing.T) {
	disk := newDisk(t)
	path := filepath.Join(disk.dir, "file")
	file, err := os.Create(path)
	require.NoError(t, err)
	_, err = file.WriteString("synced")
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	_, err = file.WriteAt([]byte("overwritten, and longer"), 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, os.Rename(path, path+".renamed"))

	require.NoError(t, disk.CutPower())
	require.NoError(t, disk.Remount())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "synced", string(content))
}

func TestCapSlowsSyncsAndEvictedReads(t *testing.T) {
	const iops, count = 20, 20
	disk := newDisk(t)
	require.NoError(t, disk.Cap(0, iops))
	var paths []string
	began := time.Now()
	for range count {
		file, err := os.CreateTemp(disk.dir, "")
		require.NoError(t, err)
		_, err = file.Write(make([]byte, 4096))
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.NoError(t, file.Close())
		paths = append(paths, file.Name())
	}
	t.Log("a synced write takes", time.Since(began)/count)
	require.Greater(t, time.Since(began), count*time.Second/iops/2)

	stayed, err := Evict([]string{disk.dir})
	require.NoError(t, err)
	require.Zero(t, stayed)
	began = time.Now()
	for _, path := range paths {
		_, err := os.ReadFile(path)
		require.NoError(t, err)
	}
	t.Log("a read takes", time.Since(began)/count)
	require.Greater(t, time.Since(began), count*time.Second/iops/2)
}
