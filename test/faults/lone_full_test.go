package faults

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
	"tidewell/test/harness"
)

func TestAnAwakeStackOutlastsALoneNodesFullDisk(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true})
	n := c.Nodes[0]
	giveOwnDisk(t, c, n)
	a := deployTenant(t, c, "writer", n)
	a.write(n)
	epoch := c.Status(a.name).Epoch

	filler := filepath.Join(n.Dir, "filler")
	fill(t, filler)
	freed := time.AfterFunc(30*time.Second, func() { _ = os.Remove(filler) }) // in case the write waits for room
	defer freed.Stop()
	a.tryWrite(n, 16<<20)
	require.NoError(t, os.RemoveAll(filler))
	a.writeAndRead(n)
	known.Bug(t, "full-lone-node-boots", func(t known.T) { require.Equal(t, epoch, c.Status(a.name).Epoch) })
}
