package faults

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// Each sync ends, so the disk is not hung, but a write needs several and takes over the deadline.
func TestSlowDiskOnTheHome(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	slow, via := c.Nodes[0], c.Nodes[1]
	a := deployTenant(t, c, "tally", slow)
	trap, began := c.Arm(slow, "log.sync", "delay 8s"), time.Now()
	require.Equal(t, unknown, a.tryWrite(via, 16), "the open request ends")
	a.write(via)
	a.readSince(began, slow)
	require.NotEqual(t, slow, a.owner())

	trap.Release()
	a.sleep()
	a.awaitRest(c.Nodes...)
}

// Each sync takes as long as on a throttled cloud volume, so the log never falls far behind, and requests pile up.
func TestThrottledDiskOnTheHome(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	slow, via := c.Nodes[0], c.Nodes[1]
	a := deployTenant(t, c, "tally", slow)
	stop := a.keepWriting(slices.Repeat([]*dev.Node{via}, 32)...)
	trap, began := c.Arm(slow, "log.sync", "delay 100ms"), time.Now()
	c.Eventually("the stack moves", func() bool { return a.owner() != slow })
	stop()
	a.readSince(began, via)
	trap.Release()
}

// The home's syncs are quick and it answers every ping.
func TestReadsThatHangOnTheHome(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"image.read", "volume.read"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{Faults: true, Env: harness.Paged}) // or an awake stack reads no image
			home, via := c.Nodes[0], c.Nodes[1]
			a := deployTenant(t, c, "tally", home)
			a.loadBallast()
			a.sleep()
			a.write(via)
			trap, began := c.Arm(home, step, "delay 1h"), time.Now()
			require.Equal(t, http.StatusBadGateway, c.Get(via, a.name, "/ballast/check").Status, "the open request ends")
			a.readSince(began, via)
			require.NotEqual(t, home, a.owner())

			trap.Release()
			a.write(home)
			a.sleep()
			a.awaitRest(c.Nodes...)
		})
	}
}

func TestHomeThatCannotReadASleepingStackLeavesItToItsStandby(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home, via := c.Nodes[0], c.Nodes[1]
	a := deployTenant(t, c, "tally", home)
	before := a.read(via)
	a.sleep()
	a.awaitStandby()
	a.awaitRest(c.Nodes...)
	trap := c.Arm(home, "state.read", "delay 1h")
	defer trap.Release()
	require.Equal(t, before, a.readSince(time.Now(), via))
}

// A read of one stack's image hangs, which is all that the home knows of its disk when the other is asked for.
func TestSwampedHomeOffersAWakeToItsStandby(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home := c.Nodes[0]
	first, second := deployTenant(t, c, "first", home), deployTenant(t, c, "second", home)
	before := second.read(home)
	first.sleep()
	second.sleep()
	first.awaitStandby()
	standby := second.awaitStandby()
	second.awaitRest(c.Nodes...)

	trap := c.Arm(home, "image.read", "delay 1h")
	impatient, giveUp := context.WithTimeout(c.Context(), refusalDeadline)
	defer giveUp()
	reply, _ := harness.Send(impatient, home, http.MethodGet, first.name, "/read", "")
	require.NotEqual(t, http.StatusOK, reply.Status)
	require.Equal(t, before, second.read(home), "its memory and its cache are kept")
	status := c.Status(second.name)
	require.Equal(t, standby.Name, status.Owner)
	for _, part := range app.Parts {
		require.EqualValues(t, "image", status.Details[part].Origin, part)
	}

	trap.Release()
	first.writeAndRead(home)
	second.writeAndRead(home)
}

// Only another stack's commit shows the home that its disk has stalled. A claim of its own would spend the images.
func TestHomeWhoseSyncsStallOffersAWakeToItsStandby(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home, via := c.Nodes[0], c.Nodes[1]
	busy, resting := deployTenant(t, c, "busy", home), deployTenant(t, c, "resting", home)
	before := resting.read(via)
	resting.sleep()
	standby := resting.awaitStandby()
	resting.awaitRest(c.Nodes...)

	trap := c.Arm(home, "file.sync", "delay 8s")
	defer trap.Release()
	busy.tryWrite(via, 16)
	require.Equal(t, before, resting.read(via), "its memory and its cache are kept")
	require.Equal(t, standby, resting.owner())
}

// The wake's own claim is the first sign of the slow disk.
func TestHomeWhoseClaimIsSlowLeavesTheImagesToItsStandby(t *testing.T) {
	t.Parallel()
	for _, delay := range []string{"delay 700ms", "delay 2s"} {
		t.Run(delay, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			home, via := c.Nodes[0], c.Nodes[1]
			a := deployTenant(t, c, "tally", home)
			before := a.read(via)
			a.sleep()
			standby := a.awaitStandby()
			a.awaitRest(c.Nodes...)

			defer c.Arm(home, "file.sync", delay).Release()
			require.Equal(t, before, a.readSince(time.Now(), via), "its memory and its cache are kept")
			require.Equal(t, standby, a.owner())
		})
	}
}
