package faults

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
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
