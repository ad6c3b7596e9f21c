package ops

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func startArchiving(t *testing.T, opts harness.Options) (c *harness.Cluster, archive string) {
	archive = harness.TempDir(t)
	opts.NodeFlags = []string{"--archive", archive, "--archive-key-file", keyFile(t, "right")}
	c = harness.Start(t, opts)
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": `web: exec node -e 'require("http").createServer((_, r) => r.end()).listen(process.env.PORT)'`}))
	return c, archive
}

func archiveWord(c *harness.Cluster, word string) {
	c.Tidewell("run", "shop", "touch", "/data/word-"+word)
	c.Tidewell("mark", "shop", word)
	awaitArchived(c, "shop")
}

func restoredWords(c *harness.Cluster, as string) string {
	c.Tidewell("restore-cluster", "--app", "shop", "--as", as)
	return wordsOf(c, as)
}

func wordsOf(c *harness.Cluster, name string) string {
	return c.Tidewell("run", name, "sh", "-c", "cd /data; echo $SECRET word-*")
}

func TestTheArchiveFollowsANodeThatGoesOnFromAnOldDisk(t *testing.T) {
	t.Parallel()
	c, _ := startArchiving(t, harness.Options{Nodes: 1})
	n := c.Nodes[0]
	archiveWord(c, "first")
	n.Stop(c.Context())
	require.NoError(t, exec.Command("cp", "-a", n.Dir, n.Dir+".old").Run())
	c.Restart(n)
	c.Tidewell("run", "shop", "sh", "-c", "dd if=/dev/zero of=/data/log bs=1 count=200 oflag=sync")
	archiveWord(c, "lost")
	abandoned := c.Status("shop").Archive.Point
	n.Kill()
	require.NoError(t, errors.Join(os.Rename(n.Dir, n.Dir+".lost"), os.Rename(n.Dir+".old", n.Dir)))
	c.Restart(n)
	archiveWord(c, "later")
	archiveWord(c, "latest")
	require.Equal(t, "word-first word-later word-latest", restoredWords(c, "copy"))
	require.Less(t, c.Status("shop").Archive.Point, abandoned)

	way := regexp.MustCompile(`--app shop\.\w+ --point \d+`).FindString(c.Tidewell("restore-cluster", "--app", "shop", "--as", "copy"))
	require.NotEmpty(t, way, "the history that the node has lost is not named")
	c.Tidewell(strings.Fields("restore-cluster --as other " + way)...)
	require.Equal(t, "word-first word-lost", wordsOf(c, "other"))
}

func TestAnAppThatIsCalledArchivedCanBeRestored(t *testing.T) {
	t.Parallel()
	c, archive := startArchiving(t, harness.Options{Nodes: 1})
	archiveWord(c, "first")
	t.Run("with a new variable", func(t *testing.T) {
		c := c.With(t)
		c.Tidewell("env", "set", "shop", "SECRET=sesame")
		awaitArchived(c, "shop")
		require.Equal(t, "sesame word-first", restoredWords(c, "one"))
	})
	t.Run("from a store that was emptied", func(t *testing.T) {
		c := c.With(t)
		for _, pattern := range []string{"*/files", "*/apps/shop.*"} {
			found, _ := filepath.Glob(filepath.Join(archive, pattern))
			require.NoError(t, os.Rename(found[0], filepath.Join(harness.TempDir(t), "gone")))
		}
		archiveWord(c, "later")
		require.Equal(t, "sesame word-first word-later", restoredWords(c, "two"))
		files, _ := filepath.Glob(filepath.Join(archive, "*/files/[^.]*"))
		require.Len(t, files, 1)
	})
}

func TestNoAppRunsOnHalfARestore(t *testing.T) {
	t.Parallel()
	c, _ := startArchiving(t, harness.Options{Nodes: 1, Faults: true})
	archiveWord(c, "first")
	c.Arm(c.Nodes[0], "fill.copied.app", "kill")
	c.Refused("restore-cluster", "--app", "shop", "--as", "copy")
	c.Restart(c.Nodes[0])
	require.Contains(t, c.Refused("deploy", "copy", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start"), "cut short")
	require.Equal(t, "word-first", restoredWords(c, "copy"))
}
