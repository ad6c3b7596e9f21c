package kept

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestASmallFileIsKeptOnAShortDisk(t *testing.T) {
	dir, path := t.TempDir(), filepath.Join(t.TempDir(), "plpgsql.so")
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=1200m"); err != nil {
		t.Skipf("mount a small disk: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	s, digest := openStore(t, dir), install(t, path, "old")
	keepErr := s.Keep(digest, path)()
	known.Bug(t, "updates-beside-awake-stacks", func(t known.T) { require.NoError(t, keepErr) })
}
