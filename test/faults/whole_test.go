package faults

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

const pagedInstead = "image is damaged, and is paged"

// wakeWholeWithDamage restarts the home with damage to the app's ballast, and wakes the app without touching that.
func wakeWholeWithDamage(t *testing.T, c *harness.Cluster, hasStandby bool) (a *tenant, sound map[string][]byte) {
	home := c.Nodes[0]
	a = deployTenant(t, c, "tally", home)
	a.loadBallast()
	before := a.writeAndRead(home)
	if a.sleep(); hasStandby {
		a.awaitStandby()
	}
	home.Kill()
	sound, flipped := map[string][]byte{}, 0
	for _, layer := range glob(t, a.imageDir(home), string(app.Web), "*.layer") {
		content, err := os.ReadFile(layer)
		require.NoError(t, err)
		sound[layer], flipped = content, flipped+flipBits(t, layer, inPackedBallast)
	}
	require.Positive(t, flipped)
	a.Restart(home)
	require.Equal(t, before, a.read(home), "the app has kept its memory")
	return a, sound
}

func TestAWholeLoadHealsDamageFromTheStandby(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a, sound := wakeWholeWithDamage(t, c, true)
	if a.owner() == c.Nodes[0] { // a home that is slow to come back leaves the wake to its standby
		for layer, want := range sound {
			got, err := os.ReadFile(layer)
			require.NoError(t, err)
			require.True(t, string(want) == string(got), "%s was not mended", layer)
		}
	}
	require.Equal(t, "whole", a.ballast(c.Nodes[1])[app.Web])
}

func TestAWholeLoadThatMeetsDamageWithoutAStandbyCostsNoBoot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--no-standby")
	a, _ := wakeWholeWithDamage(t, c, false)
	require.True(t, logged(c.Nodes[0], pagedInstead))
	a.ballast(c.Nodes[1])
}

func TestANodeDiesInTheMiddleOfAWholeLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--eager-restore")
	home, via := c.Nodes[0], c.Nodes[1]
	a := deployTenant(t, c, "tally", home)
	a.loadBallast()
	a.write(home)
	a.sleep()
	a.awaitStandby()
	dying := c.Arm(home, "pager.loading", "kill")
	first := a.beginRead(home)
	dying.Await()
	_, answered := first()
	require.False(t, answered)
	a.writeAndRead(via)
	a.ballast(via)
}

func TestAWholeLoadWhoseReadsHangMovesItsStack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--eager-restore")
	home, via := c.Nodes[0], c.Nodes[1]
	a := deployTenant(t, c, "tally", home)
	a.loadBallast()
	a.write(home)
	a.sleep()
	a.awaitStandby()
	trap, began := c.Arm(home, "image.read", "delay 1h"), time.Now()
	a.readSince(began, via)
	require.NotEqual(t, home, a.owner())

	trap.Release()
	a.writeAndRead(home)
}
