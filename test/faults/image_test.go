package faults

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/proxy"
	"tidewell/internal/known"
	"tidewell/test/harness"
)

// wakesToForget takes the ballast out of the first working set, which has its own copy of all that requests have touched.
// A page's chance of use about halves with each wake that does without it, so six are the least.
const wakesToForget = 12

// lateDamage returns a stack with damage to pages that no wake reads ahead, and its reply to a request that needs them.
// Each part gets a stack of its own, because a wake reads ahead whatever earlier wakes have used.
func lateDamage(t *testing.T, c *harness.Cluster, part app.Part) (a *tenant, before view, reply harness.Reply) {
	home := c.Nodes[0]
	a = deployTenant(t, c, "tally-"+string(part), home)
	a.loadBallast()
	a.sleep()
	for range wakesToForget {
		before = a.writeAndRead(home)
		a.sleep()
	}
	if !slices.Contains(home.Argv, "--no-standby") {
		a.awaitStandby()
	}
	home.Kill() // or its compaction could move the pages meanwhile
	flipped := 0
	for _, layer := range glob(t, a.imageDir(home), string(part), "*.layer") {
		flipped += flipBits(t, layer, inPackedBallast)
	}
	require.Positive(t, flipped)
	a.Restart(home)
	resuming := a.Arm(home, "resume."+string(part), "note")
	reply = c.GetPatiently(home, a.name, "/ballast/check")
	require.True(t, resuming.Fired(), "the damage was found before %s resumed", part)
	return a, before, reply
}

func TestLateImageDamageIsHealedFromTheStandby(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true, Env: harness.Paged})
	for _, part := range app.Parts {
		a, before, reply := lateDamage(t, c, part)
		var got map[app.Part]string
		reply.JSON(t, &got)
		require.Equal(t, map[app.Part]string{app.Web: "whole", app.DB: "whole", app.Cache: "whole"}, got, part)
		require.Equal(t, before, a.read(c.Nodes[1]), part)
		require.EqualValues(t, "image", c.Status(a.name).Details[part].Origin, part)
		a.sleep()
	}
}

func TestLateImageDamageWithoutAStandbyCostsOneRequestAndOneBoot(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true, Env: harness.Paged, NodeFlags: []string{"--no-standby"}})
	via := c.Nodes[1]
	for _, part := range app.Parts {
		a, _, first := lateDamage(t, c, part)
		want := map[app.Part]string{app.Web: "whole", app.DB: "whole", app.Cache: "whole"}
		if part != app.DB {
			want[part] = "empty"
		}
		var got map[app.Part]string
		known.Race(t, "request-fails-unretryably", func(t known.T) { require.Equal(t, http.StatusOK, first.Status, "with damage to %s", part) })
		switch {
		case first.Status == http.StatusOK: // the part met the damage by itself, or the app's client tried again
			first.JSON(t, &got)
			require.Equal(t, want, got)
		case part == app.Web:
			require.Equal(t, http.StatusBadGateway, first.Status, first.Body)
			require.EqualValues(t, proxy.Unknown, first.Header.Get(proxy.ErrorHeader))
		default:
			require.Equal(t, http.StatusInternalServerError, first.Status, "the app loses its connection: %s", first.Body)
		}

		c.GetPatiently(via, a.name, "/ballast/check").JSON(t, &got)
		require.Equal(t, want, got, "the next request that reaches the app")
		for other, detail := range c.Status(a.name).Details {
			require.Equal(t, other == part, detail.Origin == "cold", "%s after damage to %s", other, part)
		}

		// The next image owes nothing to the damaged one.
		a.writeAndRead(via)
		a.sleep()
		reply := c.GetPatiently(via, a.name, "/ballast/check")
		reply.JSON(t, &got)
		require.Equal(t, want, got)
		require.EqualValues(t, "image", c.Status(a.name).Details[part].Origin, part)
		a.sleep()
	}
}
