package faults

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/usage"
	"tidewell/test/harness"
)

// Each call makes a report, as the passing of 45 s would. Together they outgrow the room that the log has in hand.
func TestReportsOfUsageEndNoEpochOnAFullDisk(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true})
	n := c.Nodes[0]
	giveOwnDisk(t, c, n)
	c.Deploy("reader", harness.Folder(t, map[string]string{"Procfile": `web: node -e 'let n = 0; require("http").createServer((_, r) => r.end(String(++n))).listen(process.env.PORT)'`}))
	api, before := c.API(n), c.Get(n, "reader", "/").Body
	epoch := c.Status("reader").Epoch

	filler := filepath.Join(n.Dir, "filler")
	fill(t, filler)
	for range 3000 {
		_, err := api.Usage(c.Context(), "reader", usage.Window{}, "")
		require.NoError(t, err)
	}
	require.NoError(t, os.Remove(filler))
	require.Greater(t, c.Get(n, "reader", "/").Body, before)
	require.Equal(t, epoch, c.Status("reader").Epoch)
	c.Eventually("the count", func() bool {
		found, err := api.Usage(c.Context(), "reader", usage.Window{}, "")
		return err == nil && found.Total.Requests == 2
	})
}
