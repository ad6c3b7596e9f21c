package faults

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestADownloadFromTheArchiveEndsBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	key := filepath.Join(harness.TempDir(t), "key")
	require.NoError(t, os.WriteFile(key, []byte(rand.Text()+rand.Text()), 0o600))
	opts := harness.Options{Nodes: 1, NodeFlags: []string{"--archive", harness.TempDir(t), "--archive-key-file", key}}
	c := harness.Start(t, opts)
	c.Deploy("big", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	c.Tidewell("run", "big", "sh", "-c", "yes | head -c 420M >/data/file")
	point, err := c.API(c.Live()).Mark(c.Context(), "big", "full")
	require.NoError(t, err)
	c.Eventually("it is archived", func() bool { return c.Status("big").Archive.Point >= point.ID })
	c.Kill()

	c = harness.Start(t, opts)
	changeDisk(t, c, c.Nodes[0], "-t", "tmpfs", "-o", "size=400m", "tmpfs")
	require.Contains(t, c.Refused("restore-cluster"), "short of disk")
	require.False(t, logged(c.Nodes[0], "no space left"))
}
