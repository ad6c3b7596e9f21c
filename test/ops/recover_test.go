package ops

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

// The survivor misses a wake, so it still holds images that have run since. Two of three nodes take the directory's quorum too.
func TestRecoveryGoesOnFromTheLastCopyWithoutItsImages(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, nil))
	survivor := c.Owner("hello")
	lost := c.Others(survivor)
	for range 3 {
		count(t, c, survivor)
	}
	c.Sleep("hello")
	require.Contains(t, c.Refused("recover", "hello", "--yes"), "has its quorum")
	require.Contains(t, c.Refused("remove", lost[0].Name, "--yes"), "is up")
	survivor.Stop(c.Context())
	var got counters
	c.GetPatiently(lost[0], "hello", "/").JSON(t, &got)
	require.Equal(t, counters{4, 4, 4}, got)

	nodes, err := c.API(lost[0]).Nodes(c.Context(), client.NodeQuery{})
	require.NoError(t, err)
	for _, n := range lost {
		n.Kill()
	}
	// Alone, the survivor finds nobody to vouch for its disk.
	for _, n := range nodes {
		if n.Name != survivor.Name {
			survivor.Argv = append(survivor.Argv, "--remove", n.ID)
		}
	}
	c.Restart(survivor)
	require.Regexp(t, `\nhello +`+survivor.Name, c.Tidewell("recover", "--list"))
	require.Contains(t, c.Refused("recover", "--all"), "THE LAST WRITES MAY BE MISSING")
	require.Equal(t, http.StatusServiceUnavailable, c.Get(survivor, "hello", "/").Status, "nothing is recovered without the order")

	require.Contains(t, c.Tidewell("recover", "--all", "--yes"), "hello: recovered from "+survivor.Name)
	reply := c.GetPatiently(survivor, "hello", "/")
	reply.JSON(t, &got)
	require.Equal(t, counters{1, 1, 4}, got)
	require.Equal(t, "cold", reply.Wake())
	require.Equal(t, "[]", c.Tidewell("recover", "--list", "--json"))

	// With their old disks the lost nodes would be a quorum.
	c.Restart(lost...)
	for i, n := range lost {
		require.DirExists(t, n.Dir+"/groups.discarded")
		c.GetPatiently(n, "hello", "/").JSON(t, &got)
		require.Equal(t, counters{2 + i, 2 + i, 5 + i}, got)
	}
	c.Eventually("there are three replicas again", func() bool { return len(c.Status("hello").Replicas) == 3 })

	var forks []client.Fork
	c.Eventually("the write that only they had is reported", func() bool {
		forks, _ = c.API(survivor).Forks(c.Context(), false)
		return len(forks) == len(lost)
	})
	c.Tidewell("forks", "open", forks[0].ID, "theirs", "--yes")
	c.GetPatiently(survivor, "theirs", "/").JSON(t, &got)
	require.Equal(t, counters{1, 1, 5}, got)
}

func TestRecoveryWaitsUntilEveryLostNodeIsRemoved(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, nil))
	survivor := c.Owner("hello") // and it stays awake
	lost := c.Others(survivor)
	count(t, c, survivor)
	for _, n := range lost {
		n.Kill()
	}
	c.Eventually("both are down", func() bool {
		down, err := c.API(survivor).Nodes(c.Context(), client.NodeQuery{State: "down"})
		return err == nil && len(down) == 2
	})
	require.Contains(t, c.Refused("remove", lost[0].Name), "not confirmed")
	c.Tidewell("remove", lost[0].Name, "--yes")
	require.Contains(t, c.Refused("recover", "--all", "--yes"), "these did not: "+lost[1].Name)
	c.Tidewell("remove", lost[1].Name, "--yes")
	c.Tidewell("recover", "--all", "--yes")
	var got counters
	c.GetPatiently(survivor, "hello", "/").JSON(t, &got)
	require.Equal(t, counters{1, 1, 2}, got)
}
