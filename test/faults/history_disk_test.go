package faults

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func loneArchivingNode(t *testing.T) harness.Options {
	key := filepath.Join(harness.TempDir(t), "key")
	require.NoError(t, os.WriteFile(key, []byte(rand.Text()+rand.Text()), 0o600))
	return harness.Options{Nodes: 1, NodeFlags: []string{"--archive", harness.TempDir(t), "--archive-key-file", key}}
}

// archiveAndLose archives apps with a file of that size, and returns an empty node with a small disk.
func archiveAndLose(t *testing.T, disk, size string, names ...string) *harness.Cluster {
	opts := loneArchivingNode(t)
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

// runAndArchive returns the newest point, which is all that an upload can take, once the archive has it.
func runAndArchive(t *testing.T, c *harness.Cluster, command ...string) (newest uint64) {
	c.Tidewell(append([]string{"run", "shop"}, command...)...)
	c.Sleep("shop")
	history, err := c.API(c.Live()).History(c.Context(), "shop")
	require.NoError(t, err)
	for _, point := range history.Points {
		newest = max(newest, point.ID)
	}
	c.Eventually("it is archived", func() bool { return c.Status("shop").Archive.Point >= newest })
	return newest
}

func leaveFree(t *testing.T, dir string, bytes int64) {
	var disk unix.Statfs_t
	require.NoError(t, unix.Statfs(dir, &disk))
	run(t, "fallocate", "-l", fmt.Sprint(int64(disk.Bavail)*disk.Bsize-bytes), fmt.Sprint(dir, "/filler", bytes))
}

func awaitRefusedMark(c *harness.Cluster) {
	marks := 0
	c.Eventually("a mark is refused", func() bool {
		marks++
		out, err := c.Command("mark", "shop", fmt.Sprint("probe", marks)).CombinedOutput()
		return err != nil && strings.Contains(string(out), "takes no new point")
	})
}

func TestWhatAShortDiskStillTakesIsArchived(t *testing.T) {
	t.Parallel()
	opts := loneArchivingNode(t)
	c := harness.Start(t, opts)
	n := c.Nodes[0]
	changeDisk(t, c, n, "-t", "tmpfs", "-o", "size=700m", "tmpfs")
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	write := func(name string) uint64 { return runAndArchive(t, c, "touch", "/data/"+name) }
	first, withRoom := write("a"), write("b")
	require.Greater(t, withRoom, first)

	leaveFree(t, n.Dir, 160<<20)
	awaitRefusedMark(c)
	before, after := write("c"), write("d")
	require.Greater(t, after, before)

	leaveFree(t, n.Dir, 80<<20)
	last := write("e")
	require.Greater(t, last, after)
	leaveFree(t, n.Dir, 56<<20)
	for _, word := range []string{"one", "two", "six"} { // the point of a sleep refuses no overwrite
		runAndArchive(t, c, "sh", "-c", "yes "+word+" | dd of=/data/e bs=64K count=1 iflag=fullblock conv=notrunc,fsync")
	}
	listing, err := c.API(n).ListArchive(c.Context(), client.ArchiveSource{App: "shop"})
	require.NoError(t, err)
	require.Len(t, listing.Held, 1, "another history is never deleted")

	c.Kill()
	c = harness.Start(t, opts)
	c.Tidewell("restore-cluster")
	c.Tidewell("run", "shop", "ls", "/data/c", "/data/d")
	require.Equal(t, "six", c.Tidewell("run", "shop", "sh", "-c", "uniq /data/e"))
}

func TestAShortDiskKeepsSmallPointsUntilTheyWouldCostAWrite(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	n := c.Nodes[0]
	changeDisk(t, c, n, "-t", "tmpfs", "-o", "size=700m", "tmpfs")
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	overwrite := func(blocks int) []client.Point {
		c.Tidewell("run", "shop", "sh", "-c", fmt.Sprintf("dd if=/dev/urandom of=/data/file bs=64K count=%d iflag=fullblock conv=notrunc,fsync", blocks))
		c.Sleep("shop")
		history, err := c.API(n).History(c.Context(), "shop")
		require.NoError(t, err)
		return history.Points
	}
	overwrite(480)
	before := overwrite(1)
	require.Greater(t, len(before), 1)

	leaveFree(t, n.Dir, 60<<20) // where the disk refuses to overwrite what a mark has
	awaitShort(c, "shop", n.Name)
	c.Eventually("the disk's room is known", func() bool {
		history, err := c.API(n).History(c.Context(), "shop")
		return err == nil && history.ShortOfDisk
	})
	require.Len(t, overwrite(1), len(before))
	require.Less(t, len(overwrite(480)), len(before))
}
