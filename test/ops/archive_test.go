package ops

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func keyFile(t *testing.T, word string) string {
	return filepath.Join(harness.Folder(t, map[string]string{"key": strings.Repeat(word, 8) + "\r\n"}), "key")
}

func awaitArchived(c *harness.Cluster, name string) {
	c.Eventually(name+" is archived", func() bool {
		archived := c.Status(name).Archive
		return archived.Point != 0 && archived.Lag == 0
	})
}

// fillShop leaves an app whose archive has several links, the last of which leads back in time. It returns a token for it.
func fillShop(t *testing.T, c *harness.Cluster) (token string) {
	c.Deploy("gone", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	awaitArchived(c, "gone")
	c.Tidewell("destroy", "gone", "--yes")
	c.Deploy("shop", harness.NodeApp(t, nil), "-e", "SECRET=sesame")
	token = c.Tidewell("tokens", "create", "ci", "--app", "shop")
	c.Tidewell("domains", "add", "shop", "shop.example")
	for _, word := range []string{"first", "kept", "abandoned"} {
		c.SQL("shop", "CREATE TABLE IF NOT EXISTS words (word text PRIMARY KEY); INSERT INTO words VALUES ('"+word+"')")
		c.Tidewell("run", "shop", "touch", "/data/word-"+word)
		c.Tidewell("mark", "shop", word)
		awaitArchived(c, "shop")
	}
	c.Tidewell("rewind", "shop", "--to", "kept", "--yes")
	awaitArchived(c, "shop")
	awaitDomains(c, 1)
	return token
}

func requireShop(t *testing.T, c *harness.Cluster, name string) {
	const look = `cd /data; echo $SECRET word-*; psql $DATABASE_URL -Atc 'TABLE words'; pg_amcheck --heapallindexed --schema=public $DATABASE_URL`
	require.Equal(t, "sesame word-first word-kept\nfirst\nkept", c.Tidewell("run", name, "sh", "-ec", look))
}

// killWhileRestoring kills whichever node gets the app, once it has the data and before the release.
func killWhileRestoring(c *harness.Cluster) {
	var traps []*harness.Trap
	for _, n := range c.Nodes {
		traps = append(traps, c.Arm(n, "fill.copied", "kill"))
	}
	c.Refused("restore-cluster")
	for i, trap := range traps {
		if trap.Fired() {
			c.Restart(c.Nodes[i])
		}
		trap.Release()
	}
}

func TestAClusterComesBackFromItsArchiveAlone(t *testing.T) {
	t.Parallel()
	archive, key := filepath.Join(harness.TempDir(t), "archive"), keyFile(t, "right")
	opts := harness.Options{Faults: true, NodeFlags: []string{"--archive", archive, "--archive-key-file", key}}
	lost := harness.Start(t, opts)
	lost.Deploy("early", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	lost.Eventually("the missing store is reported", func() bool { return strings.Contains(lost.Status("early").Archive.Failure, "no such file") })
	require.NoError(t, os.Mkdir(archive, 0o700))
	token := fillShop(t, lost)
	awaitArchived(lost, "early")
	require.Equal(t, app.Stopped, lost.Status("early").State)
	lost.Kill()
	objects, _ := filepath.Glob(filepath.Join(archive, "*/apps/shop.*/*.data"))
	require.Greater(t, len(objects), 3)
	object := objects[1]
	whole, err := os.ReadFile(object)
	require.NoError(t, err)

	c := harness.Start(t, opts)
	require.NoError(t, os.Rename(keyFile(t, "wrong"), key))
	require.Contains(t, c.Refused("restore-cluster", "--from", archive), "the key does not open it")
	require.NoError(t, os.Rename(keyFile(t, "right"), key))
	require.NoError(t, os.Remove(object))
	require.Regexp(t, `(?s)shop: .*\.data from the archive: it is missing.*1 of 2 apps`, c.Refused("restore-cluster", "--from", archive))
	require.NoError(t, os.WriteFile(object, whole[:len(whole)-1], 0o600))
	require.Contains(t, c.Refused("restore-cluster"), ".data from the archive: it is damaged")
	require.NotContains(t, c.Tidewell("ls"), "shop")
	require.NoError(t, os.WriteFile(object, whole, 0o600))

	killWhileRestoring(c)
	require.Contains(t, c.Refused("restore-cluster"), "shop: an earlier restore from the archive was cut short")

	require.Contains(t, c.Tidewell("restore-cluster"), "early was restored earlier")
	requireShop(t, c, "shop")
	require.Equal(t, http.StatusOK, c.GetPatiently(c.Live(), "shop.example", "/").Status)
	require.NotContains(t, c.Tidewell("ls"), "gone")
	limited := client.New(c.Live().API, token)
	defer limited.Close()
	_, err = limited.Status(c.Context(), "shop")
	require.NoError(t, err)
	_, err = limited.Unarchive(c.Context(), "shop", client.Unarchive{ID: "any"})
	require.ErrorContains(t, err, "only the cluster's own token")

	require.Contains(t, c.Refused("restore-cluster", "--app", "gone", "--as", "shop"), "was left as it is")
	require.Contains(t, c.Tidewell("restore-cluster", "--app", "gone", "--as", "back"), "back is back")
	c.Sleep("shop")
	awaitArchived(c, "shop")
	require.Contains(t, c.Refused("restore-cluster", "--app", "shop", "--as", "copy"), "give --lineage")
	unchanged, _ := filepath.Glob(filepath.Join(filepath.Dir(object), "*.data"))
	require.Equal(t, objects, unchanged)
}
