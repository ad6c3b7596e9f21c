//go:build long

package ops

import (
	"fmt"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestAStormAfterAPackageUpdateIsWarm(t *testing.T) {
	const stacks, stormLasts = 100, 20 * time.Second
	c, folder := startUpdatable(t), harness.NodeApp(t, nil)
	names := make([]string, stacks)
	for i := range names {
		names[i] = fmt.Sprint("app", i)
		c.Deploy(names[i], folder, "--idle", "2s")
		require.Equal(t, http.StatusOK, c.Get(c.Live(), names[i], "/").Status)
	}
	awaitAll := func(what string, condition func(client.App) bool) {
		for _, name := range names {
			c.Eventually(name+" "+what, func() bool { return condition(c.Status(name).App) })
		}
	}
	asleep := func(a client.App) bool { return a.State == app.Asleep }
	storm := func(want counters) {
		replies, failures := make([]harness.Reply, stacks), make([]error, stacks)
		var visitors sync.WaitGroup
		for i, name := range names {
			visitors.Go(func() {
				replies[i], failures[i] = harness.Send(t.Context(), c.Nodes[i%len(c.Nodes)], http.MethodGet, name, "/", "")
			})
			time.Sleep(stormLasts / stacks)
		}
		visitors.Wait()
		for i, reply := range replies {
			require.NoError(t, failures[i])
			var got counters
			reply.JSON(t, &got)
			require.Equal(t, want, got, names[i])
			require.Equal(t, "image", reply.Wake(), names[i])
		}
		awaitAll("sleeps", asleep)
		for _, n := range c.Nodes {
			log, err := os.ReadFile(n.LogPath())
			require.NoError(t, err)
			require.NotContains(t, string(log), "image is unusable", "no database has booted either")
		}
	}
	awaitAll("sleeps", asleep)

	files := runtimeFiles(t)
	update(t, files, c.Nodes...)
	storm(counters{2, 2, 2})

	for _, n := range c.Nodes {
		n.Stop(c.Context())
		n.Argv = append(n.Argv, "--renew-within", "1m")
		c.Restart(n)
	}
	awaitRenewed(t, c, names...)
	awaitAll("sleeps on what is installed", func(a client.App) bool { return asleep(a) && !a.Outdated })
	awaitKept(c, files[1], 0)
	storm(counters{1, 3, 3})
}
