//go:build long

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestAnAppThatIsRefusedNoWriteLeavesAnAllButFullDiskWithItsKeys(t *testing.T) {
	leavesWithKeysThatDoNotFit(t, func(_ *harness.Cluster, short *dev.Node) { leaveFree(t, short.Dir, 42<<20) })
}

func TestAnAppLeavesADiskThatFillsWithinSecondsWithItsKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	short, via := c.Nodes[0], c.Nodes[1]
	changeDisk(t, c, short, "-t", "tmpfs", "-o", "size=1g", "tmpfs")
	a := deployTenant(t, c, "shop", short)
	c.Tidewell("redis", "shop", "SET", "kept", "1")
	leaveFree(t, short.Dir, 20<<20)
	c.Eventually("it has left", func() bool {
		a.tryWrite(via, 1<<20)
		return a.owner() != short
	})
	a.read(via)
	exists := c.Tidewell("redis", "shop", "EXISTS", "kept")
	known.Bug(t, "filling-disk-empties-cache", func(t known.T) { require.Equal(t, "1", exists) })
}
