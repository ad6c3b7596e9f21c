package ops

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestAPointThatWaitsIsUploadedAfterItsHomeIsDrained(t *testing.T) {
	t.Parallel()
	c, archive := startArchiving(t, harness.Options{Nodes: 4})
	archiveWord(c, "early")
	away := filepath.Join(harness.TempDir(t), "away")
	require.NoError(t, os.Rename(archive, away))
	c.Tidewell("run", "shop", "touch", "/data/word-late")
	c.Sleep("shop")
	links := func(folder string) int {
		found, _ := filepath.Glob(filepath.Join(folder, "*/apps/shop.*/*.link"))
		return len(found)
	}
	before := links(away)
	c.Tidewell("drain", c.Owner("shop").Name)
	require.NoError(t, os.Rename(away, archive))
	c.Eventually("it is uploaded, though nobody asks", func() bool { return links(archive) > before })
	awaitArchived(c, "shop")
	require.Equal(t, "word-early word-late", restoredWords(c, "copy"))
}

func TestNodesThatCannotReachTheStoreLeaveItToOneThatCan(t *testing.T) {
	t.Parallel()
	archive, paths := harness.TempDir(t), harness.TempDir(t)
	c := harness.Start(t, harness.Options{NodeFlags: []string{"--archive", archive, "--archive-key-file", keyFile(t, "right")}})
	for _, n := range c.Nodes {
		own := filepath.Join(paths, n.Name)
		require.NoError(t, os.Symlink(archive, own))
		n.Stop(c.Context())
		n.Argv[slices.Index(n.Argv, archive)] = own
		c.Restart(n)
	}
	rosterOf := func() []byte {
		content, _ := os.ReadFile(filepath.Join(lineageIn(t, archive), "roster"))
		return content
	}
	c.Eventually("there is a roster", func() bool { found, _ := filepath.Glob(filepath.Join(archive, "*/roster")); return len(found) > 0 })
	for _, n := range c.Nodes[:2] {
		require.NoError(t, os.Remove(filepath.Join(paths, n.Name)))
	}
	c.Tidewell("tokens", "create", "ci", "--metrics")
	require.NoError(t, c.API(c.Nodes[0]).RevokeToken(c.Context(), "ci"))
	before := rosterOf()
	c.Eventually("the roster is written again", func() bool { return !slices.Equal(rosterOf(), before) })
}
