//go:build long

package ops

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestARemovedNodeKeepsTheReleaseThatItsForkWillNeed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true})
	survivor, lost := c.Nodes[0], c.Nodes[1:]
	c.Deploy("site", harness.Folder(t, map[string]string{"index.html": "first"}))
	nodes, err := c.API(survivor).Nodes(c.Context(), client.NodeQuery{})
	require.NoError(t, err)
	survivor.Stop(c.Context())
	c.Deploy("site", harness.Folder(t, map[string]string{"index.html": "second", "second-release": "2"}), "--static", ".")
	for _, n := range lost {
		n.Kill()
		n.Argv = append([]string{"env", "TIDEWELL_AT_MOST_GRACE=1s", "TIDEWELL_AT_MOST_SWEEP=200ms"}, n.Argv...)
	}
	for _, n := range nodes {
		if n.Name != survivor.Name {
			survivor.Argv = append(survivor.Argv, "--remove", n.ID)
		}
	}
	c.Restart(survivor)
	c.Restart(lost...)
	time.Sleep(4 * time.Second) // the passing of time is what is tested
	copies, _ := filepath.Glob(filepath.Join(c.Dir, "*", "releases", "v1", "*", "*", "second-release"))
	require.Len(t, copies, len(lost))
}
