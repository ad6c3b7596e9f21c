package faults

import (
	_ "embed"
	"net/http"
	"strings"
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
	ways := []string{"sync", "syncfs", "sync-file-range", "cut-short"}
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

// A row may say that a file is stored, so it must not outlast the file.
func TestASyncThatWasCutShortEndsBeforeTheNextCommit(t *testing.T) {
	t.Parallel()
	const name = "cut-short-then-commit"
	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true})
	home := c.Nodes[0]
	c.Deploy(name, harness.Folder(t, map[string]string{"Procfile": "web: python3 syncer.py\n", "syncer.py": syncerSource}), "-e", "WAY="+name)
	c.SQL(name, "SELECT 1")
	unanswered := inBackground(func() error {
		_, err := harness.Send(c.Context(), home, http.MethodPost, name, "/file", "")
		return err
	})
	c.Eventually("the app has committed", func() bool { return strings.Contains(c.Tidewell("logs", name), "committed") })
	c.Restart(home)
	require.Error(t, unanswered())
	c.SQL(name, "TABLE stored")
	assert.Equal(t, "written, and mapped", c.GetPatiently(home, name, "/file").Body)
}

// A store may end a transaction by removing a file that it synced before the sleep.
func TestTheRemovalOfAFileFromBeforeASleepSurvivesAKill(t *testing.T) {
	t.Parallel()
	const name = "remover"
	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true})
	home := c.Nodes[0]
	c.Deploy(name, harness.Folder(t, map[string]string{"Procfile": "web: python3 syncer.py\n", "syncer.py": syncerSource}), "-e", "WAY=sync")
	for _, method := range []string{http.MethodPost, http.MethodDelete} {
		c.Sleep(name)
		reply, err := harness.Send(c.Context(), home, method, name, "/undo", "")
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, reply.Status)
	}
	c.Restart(home)
	reply := c.GetPatiently(home, name, "/undo")
	require.Equal(t, http.StatusOK, reply.Status)
	assert.Empty(t, reply.Body)
}
