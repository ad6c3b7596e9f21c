//go:build long

package faults

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOlderStateFileOnTheHomeDoesNotStopTheApp(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home, via := c.Nodes[0], c.Nodes[1]
	a := deployTenant(t, c, "tally", home)
	restAtHome := func() {
		a.sleep()
		c.Tidewell("move", a.name, home.Name)
		a.awaitRest(c.Nodes...)
	}
	restAtHome()
	state := filepath.Join(a.machineDir(home), "state")
	older, err := os.ReadFile(state)
	require.NoError(t, err)
	a.write(home)
	restAtHome()

	home.Stop(c.Context()) // in order, so that a standby has the images
	require.NoError(t, os.WriteFile(state, older, 0o600))
	c.Restart(home)
	a.readSince(time.Now(), via)
	a.sleep()
	a.awaitRest(c.Nodes...)
}
