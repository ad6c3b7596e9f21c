package faults

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

// archiveAndLose archives apps with a file of that size, and returns an empty node with a small disk.
func archiveAndLose(t *testing.T, disk, size string, names ...string) *harness.Cluster {
	key := filepath.Join(harness.TempDir(t), "key")
	require.NoError(t, os.WriteFile(key, []byte(rand.Text()+rand.Text()), 0o600))
	opts := harness.Options{Nodes: 1, NodeFlags: []string{"--archive", harness.TempDir(t), "--archive-key-file", key}}
	c := harness.Start(t, opts)
	for _, name := range names {
		c.Deploy(name, harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
		c.Tidewell("run", name, "sh", "-c", "yes | head -c "+size+" >/data/file")
		point, err := c.API(c.Live()).Mark(c.Context(), name, "full")
		require.NoError(t, err)
		c.Eventually("it is archived", func() bool { return c.Status(name).Archive.Point >= point.ID })
	}
	c.Kill()
	c = harness.Start(t, opts)
	changeDisk(t, c, c.Nodes[0], "-t", "tmpfs", "-o", "size="+disk, "tmpfs")
	return c
}

func TestADownloadFromTheArchiveEndsBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	c := archiveAndLose(t, "400m", "420M", "big")
	require.Contains(t, c.Refused("restore-cluster"), "short of disk")
	require.False(t, logged(c.Nodes[0], "no space left"))
}
