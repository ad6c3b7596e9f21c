//go:build long

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestWholeUploadsFromAShortDiskAreOneHistory(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, loneArchivingNode(t))
	n := c.Nodes[0]
	changeDisk(t, c, n, "-t", "tmpfs", "-o", "size=900m", "tmpfs")
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	// It takes more than the archive's points may, and stays awake until the last of those is dropped.
	overwrite := []string{"sh", "-c", "yes $(date +%N) | dd of=/data/file bs=1M count=70 iflag=fullblock conv=notrunc,fsync && sleep 3"}
	last := runAndArchive(t, c, overwrite...)
	leaveFree(t, n.Dir, 300<<20)
	awaitRefusedMark(c)
	for range 3 {
		point := runAndArchive(t, c, overwrite...)
		require.Greater(t, point, last)
		last = point
	}
	listing, err := c.API(n).ListArchive(c.Context(), client.ArchiveSource{App: "shop"})
	require.NoError(t, err)
	require.Len(t, listing.Held, 1, "another history is never deleted")
}

func TestAnAppThatStaysAwakeOnAnAllButFullDiskIsArchived(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, loneArchivingNode(t))
	n := c.Nodes[0]
	changeDisk(t, c, n, "-t", "tmpfs", "-o", "size=700m", "tmpfs")
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	leaveFree(t, n.Dir, 80<<20)
	awaitRefusedMark(c)
	before := runAndArchive(t, c, "touch", "/data/first")
	command := c.Command("run", "shop", "sh", "-c", "dd of=/data/second conv=fsync </dev/null; sleep 70; echo; sleep 60")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	after := c.Status("shop").Archive.Point
	require.Greater(t, after, before)
}

func TestAPointForTheArchiveRefusesNoUpdateOnAnAllButFullDisk(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, loneArchivingNode(t))
	changeDisk(t, c, c.Nodes[0], "-t", "tmpfs", "-o", "size=900m", "tmpfs")
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	c.SQL("shop", "CREATE TABLE t AS SELECT generate_series(1, 10000) n")
	runAndArchive(t, c, "true")
	leaveFree(t, c.Nodes[0].Dir, 62<<20)
	c.Eventually("the disk is known to be short", func() bool {
		history, _ := c.API(c.Live()).History(c.Context(), "shop")
		return history.ShortOfDisk
	})
	for range 3 {
		c.SQL("shop", "UPDATE t SET n = n + 1")
		c.Sleep("shop")
	}
	require.Equal(t, "4", c.SQL("shop", "SELECT min(n) FROM t"))
}
