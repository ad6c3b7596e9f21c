//go:build long

package ops

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestARepeatedRestoreAddsTheDomainsThatTheFirstDidNot(t *testing.T) {
	t.Parallel()
	c, _ := startArchiving(t, harness.Options{Nodes: 1})
	c.Tidewell("domains", "add", "shop", "kept.example")
	c.Tidewell("domains", "add", "shop", "dropped.example")
	archiveWord(c, "first")
	awaitDomains(c, 2)
	origin := c.Status("shop").ID
	c.Tidewell("destroy", "shop", "--yes")
	_, err := c.API(c.Live()).Unarchive(c.Context(), "shop", client.Unarchive{ArchiveSource: client.ArchiveSource{App: "shop"}, ID: origin})
	require.NoError(t, err)
	c.Tidewell("domains", "add", "shop", "dropped.example")
	c.Tidewell("domains", "remove", "shop", "dropped.example")
	archiveWord(c, "second")

	require.Equal(t, "word-first word-second", restoredWords(c, "copy"))
	require.Contains(t, c.Tidewell("restore-cluster", "--app", "shop"), "was restored earlier")
	require.JSONEq(t, `["kept.example"]`, c.Tidewell("domains", "list", "shop", "--json"))
}

func TestALostAppThatTheArchiveLacksFailsByName(t *testing.T) {
	t.Parallel()
	c, archive := startArchiving(t, harness.Options{Nodes: 6})
	archiveWord(c, "first")
	c.Tidewell("domains", "add", "shop", "shop.example")
	awaitDomains(c, 1)
	loseNodesOfShop(t, c, archive)
	folders, _ := filepath.Glob(filepath.Join(archive, "*", "*", "shop*"))
	require.Len(t, folders, 1)
	require.NoError(t, os.RemoveAll(folders[0]))

	said, err := c.Command("restore-cluster").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "shop: ")
}

func TestARestoreDoesNotReplaceAnAppThatHasOnlyLostItsName(t *testing.T) {
	t.Parallel()
	c, _ := startArchiving(t, harness.Options{Nodes: 1})
	n, old := c.Nodes[0], filepath.Join(harness.TempDir(t), "shard")
	shard := filepath.Join(n.Dir, "groups", string(directory.ShardOfName("blog").Group()))
	c.Eventually("the shard is made", func() bool { return c.Command("ls").Run() == nil })
	n.Stop(c.Context())
	require.NoError(t, os.CopyFS(old, os.DirFS(shard)))
	c.Restart(n)
	c.Deploy("blog", harness.Folder(t, map[string]string{"index.html": "hello"}))
	awaitArchived(c, "blog")
	id := c.Status("blog").ID
	n.Stop(c.Context())
	require.NoError(t, os.RemoveAll(shard))
	require.NoError(t, os.CopyFS(shard, os.DirFS(old)))
	c.Restart(n)

	said, err := c.Command("restore-cluster", "--app", "blog").CombinedOutput()
	require.Error(t, err, string(said))
	require.Contains(t, string(said), "without its name")
	c.Tidewell("recover", "--all", "--yes")
	require.Equal(t, id, c.Status("blog").ID)
}
