package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/store/statefile"
)

func TestOneTenantCannotFillADisk(t *testing.T) { fillSmallDisks(t, 2) }

func TestATenantThatOutgrowsOneDiskGoesOnAndSparesItsNeighbour(t *testing.T) { fillSmallDisks(t, 1) }

// The small disks are followers', of which the filler's home hears only every few seconds. One alone is outvoted.
func fillSmallDisks(t *testing.T, count int) {
	t.Parallel()
	c := startCluster(t)
	home, small := c.Nodes[0], c.Nodes[1]
	for _, n := range c.Others(home)[:count] {
		changeDisk(t, c, n, "-t", "tmpfs", "-o", "size=700m", "tmpfs")
	}
	neighbour := deployTenant(t, c, "neighbour", small)
	deployTenant(t, c, "filler", home)

	if fill := []string{"run", "filler", "--", "dd", "if=/dev/urandom", "of=/data/fill", "bs=1M", "count=1000", "conv=fsync"}; count == 1 {
		c.Tidewell(fill...)
	} else {
		require.Contains(t, c.Refused(fill...), "No space left on device")
	}
	free, err := statefile.FreeBytes(small.Dir)
	require.NoError(t, err)
	require.Greater(t, free, int64(100<<20))

	before := neighbour.writeAndRead(small)
	neighbour.sleep()
	require.Equal(t, before, neighbour.read(small))
	c.Tidewell("run", "filler", "--", "rm", "/data/fill")
	require.False(t, logged(small, "no space left"))
}
