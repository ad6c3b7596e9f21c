//go:build long

package faults

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/store/group/marks"
)

func TestAPreparedRebootJustAfterADeathNeedsNoRemove(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	rebooted, third, dead := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	a := deployTenant(t, c, "tally", rebooted)
	listed, err := c.API(third).Nodes(c.Context(), client.NodeQuery{Paging: client.Paging{Prefix: rebooted.Name}})
	require.NoError(t, err)

	c.Tidewell("prepare-reboot", rebooted.Name)
	dead.Kill()
	rebooted.Stop(c.Context())
	require.NoError(t, os.Remove(filepath.Join(marks.Dir, listed[0].ID)), "as a reboot does")
	require.NoError(t, rebooted.Start())
	a.writeAndRead(third)
}
