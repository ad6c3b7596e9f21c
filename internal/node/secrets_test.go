package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/store/statefile"
)

func TestTheTokenIsSavedOnAFullDisk(t *testing.T) {
	config := Config{Dir: t.TempDir()}
	require.NoError(t, unix.Mount("", config.Dir, "tmpfs", 0, "size=48m"))
	defer func() { require.NoError(t, unix.Unmount(config.Dir, unix.MNT_DETACH)) }()
	statefile.NewReserve(config.Dir)
	require.ErrorIs(t, os.WriteFile(filepath.Join(config.Dir, "filler"), make([]byte, 48<<20), 0o600), unix.ENOSPC)
	for _, key := range []string{"one key", "another"} {
		token, err := config.apiToken([]byte(key), statefile.NewReserve(config.Dir))
		require.NoError(t, err)
		saved, err := readSecret(filepath.Join(config.Dir, "token"))
		require.NoError(t, err)
		require.Equal(t, token, string(saved))
	}
}
