//go:build long

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestAnAppWhosePointsAFullDiskTookIsBehindInTheArchive(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, loneArchivingNode(t))
	changeDisk(t, c, c.Nodes[0], "-t", "tmpfs", "-o", "size=700m", "tmpfs")
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start", "--idle", "1h")
	leaveFree(t, c.Nodes[0].Dir, 30<<20)
	c.Eventually("the disk is known to be short", func() bool {
		history, _ := c.API(c.Live()).History(c.Context(), "shop")
		return history.ShortOfDisk
	})
	runAndArchive(t, c, "touch", "/data/first")
	c.Tidewell("run", "shop", "touch", "/data/second")
	c.Eventually("a failure is reported", func() bool { return c.Status("shop").Archive.Failure != "" })
	require.Positive(t, c.Status("shop").Archive.Lag)
}
