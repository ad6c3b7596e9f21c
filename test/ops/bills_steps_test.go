package ops

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/stack/usage"
	"tidewell/test/harness"
)

func TestASitesRequestsOutlastAStopWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	signUp(c, "acme").Deploy("blog", siteFolder(t))
	visitThroughAll(t, c, "blog")
	for _, n := range c.Nodes {
		n.Stop(c.Context())
	}
	c.Restart(c.Nodes...)
	require.EqualValues(t, len(c.Nodes), billOf(c, "acme").Total.Requests)
}

func TestADownloadThatOutlastsItsReplicaIsBilled(t *testing.T) {
	t.Parallel()
	const filmBytes = 30 << 20
	c := harness.Start(t, harness.Options{Nodes: 4})
	signUp(c, "acme").Deploy("blog", harness.Folder(t, map[string]string{"index.html": "hello", "film.mp4": strings.Repeat("x", filmBytes)}), "--static", ".")
	leaving := c.Owner("blog")
	request, err := harness.NewRequest(c.Context(), leaving, http.MethodGet, "blog", "/film.mp4", nil)
	require.NoError(t, err)
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	c.Tidewell("drain", leaving.Name)
	require.False(t, slices.Contains(c.Status("blog").Replicas, leaving.Name))
	_, err = io.CopyN(io.Discard, response.Body, filmBytes)
	require.NoError(t, err)
	c.Eventually("the bill has it", func() bool { return billOf(c, "acme").Total.BytesOut == filmBytes })
}

func TestAnAppThatHasCrashedIsBilledNothing(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	signUp(c, "acme").Deploy("shop", harness.Folder(t, map[string]string{
		"Procfile": `web: exec node -e 'require("http").createServer((q, r) => q.url == "/bug" ? process.exit(1) : r.end()).listen(process.env.PORT)'`,
	}))
	c.Get(c.Live(), "shop", "/bug")
	c.Eventually("the bill stands still", func() bool {
		before := billOf(c, "acme").Total
		time.Sleep(100 * time.Millisecond)
		after := billOf(c, "acme").Total
		return after.AwakeSeconds == before.AwakeSeconds && after.MemoryMiBSeconds == before.MemoryMiBSeconds
	})
	require.NotEqual(t, app.Asleep, c.Status("shop").State, "it stood still only in its sleep")
}

func TestAnAppThatSleepsThroughTheUpgradeHasItsDisk(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Binary: harness.BinaryAt(t, "53947997")})
	c.Deploy("shop", serverFolder(t))
	c.Tidewell("run", "shop", "dd", "if=/dev/urandom", "of=/data/file", "bs=1M", "count=2")
	c.Sleep("shop")
	n := c.Nodes[0]
	n.Stop(c.Context())
	n.Argv[0] = harness.Binary(t, false)
	c.Restart(n)
	c.Eventually("its usage has the disk", func() bool {
		found, err := c.API(n).Usage(c.Context(), "shop", usage.Window{}, "")
		require.NoError(t, err)
		require.True(t, found.Unconfirmed || found.Total.PeakDiskBytes >= 2<<20)
		return !found.Unconfirmed
	})
}
