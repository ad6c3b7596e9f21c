package local

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/core"
	"tidewell/internal/store/group/disk"
	"tidewell/internal/store/group/wal"
)

func TestARollMayRestartOnlyANodeThatSharesNoGroupWithTheAbsentOne(t *testing.T) {
	dir := t.TempDir()
	folder := filepath.Join(dir, "groups", "dir-1")
	require.NoError(t, os.MkdirAll(folder, 0o700))
	require.NoError(t, checkVotesInNone(dir, peer.ID(3).String()), "a drained node")
	require.NoError(t, wal.Create(disk.OS{}, folder, core.Founding([]peer.ID{1, 2, 3})))
	require.ErrorContains(t, checkVotesInNone(dir, peer.ID(3).String()), "dir-1")
	require.NoError(t, checkVotesInNone(dir, peer.ID(4).String()))
}
