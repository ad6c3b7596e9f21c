package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestADestroyedAppsLastBuildIsSwept(t *testing.T) {
	t.Parallel()
	c := startOffline(t, 1)
	node := c.Nodes[0]
	isCached := func(name string) bool {
		found, _ := filepath.Glob(filepath.Join(node.Dir, "builds", name+".*"))
		return len(found) > 0
	}
	for _, name := range []string{"alive", "gone"} {
		deployed(t, c, name, harness.Folder(t, map[string]string{
			"package.json": `{"engines": {"node": "90"}, "scripts": {"build": "true", "start": "node server.js"}}`,
			"server.js":    `require("http").createServer((_, answer) => answer.end()).listen(process.env.PORT)`,
		}))
		require.True(t, isCached(name))
	}
	output, err := c.Command("destroy", "gone", "--yes").CombinedOutput()
	require.NoError(t, err, "%s", output)
	node.Stop(c.Context())
	c.Restart(node) // which begins with a sweep
	c.Eventually("its build is deleted", func() bool { return !isCached("gone") })
	require.True(t, isCached("alive"))
}
