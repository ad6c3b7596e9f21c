package kept

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func keepLibrariesOnDiskOf(t *testing.T, size string) error {
	dir, libraries := t.TempDir(), t.TempDir()
	require.NoError(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size="+size), "mount a small disk")
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	install(t, filepath.Join(libraries, "plpgsql.so"), "old")
	s := openStore(t, dir)
	_, err := s.Libraries(s.KeepLibraries(libraries))
	return err
}

func TestLibrariesAreKeptOnAShortDisk(t *testing.T) {
	require.NoError(t, keepLibrariesOnDiskOf(t, "200m"))
	require.Error(t, keepLibrariesOnDiskOf(t, "100m"), "the reserve stays, and the database holds the installed ones")
}
