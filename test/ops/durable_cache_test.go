package ops

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func workerApp(t *testing.T) string {
	return harness.NodeApp(t, map[string]string{"Procfile": "web: node server.js\nworker: echo worker booted; exec sleep infinity\n"})
}

func hasDurableCache(c *harness.Cluster) bool {
	_, durable := c.Status("hello").DiskUsedBytes[app.Cache]
	return durable
}

func cacheCount(t *testing.T, c *harness.Cluster) int {
	var got counters
	c.GetPatiently(c.Live(), "hello", "/").JSON(t, &got)
	return got.Cache
}

func TestACacheIsDurableWhileItsAppWantsThatAndNeverGoesBack(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, nil))
	require.Equal(t, 1, cacheCount(t, c))
	require.False(t, hasDurableCache(c))
	require.Contains(t, c.Refused("deploy", "hello", workerApp(t), "--redis", "yes"), "bad redis setting")

	c.Deploy("hello", workerApp(t))
	require.Equal(t, 2, cacheCount(t, c))
	c.Sleep("hello")
	require.Equal(t, 3, cacheCount(t, c))
	require.EqualValues(t, "image", c.Status("hello").Details[app.Cache].Origin)
	home := c.Owner("hello")
	home.Kill()
	c.Eventually("the worker runs again, with no visitor", func() bool {
		log, _ := c.Command("logs", "hello").Output()
		return strings.Contains(string(log), "worker booted")
	})
	require.Equal(t, 4, cacheCount(t, c))
	c.Restart(home)

	c.Deploy("hello", workerApp(t), "--redis", "volatile")
	require.False(t, hasDurableCache(c))
	require.Equal(t, 5, cacheCount(t, c))
	c.Restart(c.Owner("hello"))
	c.Tidewell("rollback", "hello")
	require.True(t, hasDurableCache(c))
	require.Equal(t, 1, cacheCount(t, c))
}

func TestRecoveryDiscardsTheFileOfADurableCache(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, nil), "--redis", "durable")
	require.Equal(t, 1, cacheCount(t, c))
	survivor := c.Owner("hello")
	for _, n := range c.Others(survivor) {
		n.Kill()
	}
	c.Eventually("both are down", func() bool {
		down, err := c.API(survivor).Nodes(c.Context(), client.NodeQuery{State: "down"})
		return err == nil && len(down) == 2
	})
	for _, n := range c.Others(survivor) {
		c.Tidewell("remove", n.Name, "--yes")
	}
	c.Tidewell("recover", "--all", "--yes")
	require.Equal(t, 1, cacheCount(t, c))
	require.True(t, hasDurableCache(c))
}

func TestAnEarlierReleasesCacheBecomesDurableWithItsKeys(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Binary: harness.BinaryAt(t, "193cba1"), NodeFlags: []string{"--renew-within", "5s"}})
	c.Deploy("hello", workerApp(t))
	require.Equal(t, 1, cacheCount(t, c))
	n := c.Nodes[0]
	n.Stop(c.Context())
	n.Argv[0] = harness.Binary(t, false)
	c.Restart(n)
	require.Equal(t, 2, cacheCount(t, c))
	c.Eventually("it is renewed", func() bool { return hasDurableCache(c) })
	c.Restart(n)
	require.Equal(t, 3, cacheCount(t, c))
}

func TestADeployWithoutAStartChangesTheCacheWithItsKeys(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	count := func() string { return c.Tidewell("redis", "hello", "INCR", "count") }
	c.Deploy("hello", harness.NodeApp(t, nil))
	require.Equal(t, "1", count())

	c.Deploy("hello", workerApp(t), "--no-start")
	require.Equal(t, "2", count())
	require.NotContains(t, c.Tidewell("logs", "hello"), "worker booted")
	c.Restart(c.Nodes[0])
	require.Equal(t, "3", count())

	c.Deploy("hello", workerApp(t), "--no-start", "--redis", "volatile")
	require.False(t, hasDurableCache(c))
	require.Equal(t, "4", count())
}

func TestACacheLargerThanTheDiskLimitBarsNoSecondRewind(t *testing.T) {
	t.Parallel()
	const fill = "local b = {} for i = 1, 2^20 do b[i] = string.char(math.random(0, 255)) end " +
		"local noise = table.concat(b) for i = 1, 150 do redis.call('SET', i, noise) end"
	c := harness.Start(t, harness.Options{Nodes: 1})
	c.Deploy("hello", harness.NodeApp(t, nil), "--redis", "durable", "--disk", "128M")
	c.Tidewell("mark", "hello", "then")
	c.Tidewell("redis", "hello", "EVAL", fill, "0")
	c.Tidewell("rewind", "hello", "--to", "then", "--yes")
	c.Tidewell("rewind", "hello", "--to", "then", "--yes")
}
