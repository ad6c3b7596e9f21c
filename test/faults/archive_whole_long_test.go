//go:build long

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/client"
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
