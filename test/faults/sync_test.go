package faults

import (
	_ "embed"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

//go:embed testdata/syncer.py
var syncerSource string

// These are the syncs that FUSE does not pass on. Package volume tests the others.
func TestWhatWasSyncedSurvivesAKill(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true})
	home, dir := c.Nodes[0], harness.Folder(t, map[string]string{"Procfile": "web: python3 syncer.py\n", "syncer.py": syncerSource})
	ways := []string{"sync", "syncfs", "sync-file-range"}
	for _, way := range ways {
		c.Deploy(way, dir, "-e", "WAY="+way)
	}
	for _, origin := range []string{"booted", "woken"} {
		for _, way := range ways {
			if origin == "woken" {
				c.Sleep(way)
				require.Equal(t, "image", c.GetPatiently(home, way, "/").Wake())
			}
			reply, err := harness.Send(c.Context(), home, http.MethodPost, way, "/"+origin, "")
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, reply.Status)
		}
		c.Restart(home)
		for _, way := range ways {
			assert.Equal(t, "written, and mapped", c.GetPatiently(home, way, "/"+origin).Body, "%s, %s", way, origin)
		}
	}
}
