package faults

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABackupFailsIfARewindComesBetweenItsHalves(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home := c.Nodes[0]
	a, api := deployTenant(t, c, "tally", home), c.API(home)
	c.Tidewell("mark", a.name, "then")
	for range 2 {
		a.write(home)
		dumped, err := api.DumpDatabase(c.Context(), a.name, io.Discard, io.Discard)
		require.NoError(t, err)
		require.NoError(t, api.ArchiveData(c.Context(), a.name, dumped, io.Discard, io.Discard))
		c.Tidewell("rewind", a.name, "--to", "then", "--yes")
		require.ErrorContains(t, api.ArchiveData(c.Context(), a.name, dumped, io.Discard, io.Discard), "replaced during the backup")
	}
}

func TestADestroyThatWasCutShortIsFinishedByTheNext(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home := c.Nodes[0]
	a := deployTenant(t, c, "tally", home)
	c.Arm(home, "destroy.deleted", "kill")
	require.Error(t, c.API(home).Destroy(c.Context(), a.name))
	c.Restart(home)
	require.NoError(t, c.API(home).Destroy(c.Context(), a.name))
	deployTenant(t, c, a.name, home).writeAndRead(home)
}
