package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestHistory(t *testing.T) {
	runTogether(t, map[string]scenario{
		"rewind": rewindAndUndo, "room": historyKeepsToItsRoom, "unborn": rewindToBeforeTheFirstBoot, "grown": rewindPastARaisedDiskLimit,
	})
}

func pointsOf(t *testing.T, c *harness.Cluster, name string) (names []string) {
	var points []client.Point
	require.NoError(t, json.Unmarshal([]byte(c.Tidewell("history", name, "--json")), &points))
	for _, p := range points {
		if !p.Cause.IsRoutine() {
			names = append(names, strings.TrimSpace(string(p.Cause)+" "+p.Label))
		}
	}
	return names
}

func rewindAndUndo(t *testing.T, c *harness.Cluster, name string) {
	become := func(text string) {
		c.Deploy(name, siteFolder(t, map[string]string{"code": text + " "}), "-e", "WORD="+text, "--redis", "durable")
		c.SQL(name, "DROP TABLE IF EXISTS word; CREATE TABLE word AS SELECT '"+text+"'")
		c.Tidewell("run", name, "sh", "-c", "printf '"+text+" ' >/data/file")
	}
	words := func() []string {
		return strings.Fields(c.Tidewell("run", name, "sh", "-c", "cat code /data/file; echo $WORD") + " " + c.SQL(name, "TABLE word"))
	}
	become("old")
	c.Sleep(name)
	c.Tidewell("mark", name, "all well")
	require.Equal(t, []string{"mark all well"}, pointsOf(t, c, name))
	require.Equal(t, app.Asleep, c.Status(name).State)
	require.Equal(t, "image", c.Get(c.Live(), name, "/").Wake())
	become("new")
	for _, command := range []string{"sadd queues mail", "rpush queue:mail a b", "hset bull:q:meta a b", "zadd bull:q:delayed 1 c"} {
		c.Tidewell(append([]string{"redis", name}, strings.Fields(command)...)...)
	}
	c.Sleep(name)

	require.Regexp(t, `(?s)\(all well\).*WORD.*drops: 3\..*not confirmed`, c.Refused("rewind", name, "--to", "all well"))
	require.Contains(t, c.Refused("rewind", name, "--to", "2d"), "the oldest is from")
	require.Equal(t, []string{"new", "new", "new", "new"}, words())
	_, undo, _ := strings.Cut(c.Tidewell("rewind", name, "--to", "all well", "--yes"), "To undo that: tidewell ")
	require.Equal(t, []string{"old", "old", "old", "old"}, words())
	require.Equal(t, "0", c.Tidewell("redis", name, "dbsize"))
	c.Tidewell("redis", name, "set", "abandoned", "1")
	require.Contains(t, c.Refused("rewind", name, "--to", "all well", "--yes", "--load-cache"), "no cache to load")
	c.Tidewell(strings.Fields(undo + " --yes --keep-env --load-cache")...)
	require.Equal(t, []string{"new", "new", "old", "new"}, words())
	require.Equal(t, "4", c.Tidewell("redis", name, "dbsize"))
	require.Equal(t, "a\nb", c.Tidewell("redis", name, "lrange", "queue:mail", "0", "9"))
	require.Equal(t, []string{"mark all well", "before deploy", "before rewind", "after rewind", "before rewind", "after rewind"}, pointsOf(t, c, name))

	require.Equal(t, "3", c.Tidewell("redis", name, "rpush", "queue:mail", "c"))
	c.Tidewell(strings.Fields(undo + " --yes --keep-env")...)
	require.Equal(t, "0", c.Tidewell("redis", name, "llen", "queue:mail"), "the cache never goes back")
	require.Equal(t, []string{"new", "new", "old", "new"}, words())
}

func historyKeepsToItsRoom(t *testing.T, c *harness.Cluster, name string) {
	folder := siteFolder(t, nil)
	c.Deploy(name, folder, "--disk", "128M", "--no-start")
	for _, label := range []string{"a", "b", "c"} {
		c.Tidewell("run", name, "sh", "-c", "yes "+label+" | head -c 80M >/data/file")
		c.Tidewell("mark", name, label)
	}
	require.Equal(t, []string{"mark b", "mark c"}, pointsOf(t, c, name))
	told, err := c.Command("history", name).CombinedOutput()
	require.NoError(t, err)
	require.Contains(t, string(told), `went early was "a"`)
	c.Deploy(name, folder, "--history", "none", "--no-start")
	c.Sleep(name)
	require.Equal(t, "[]", c.Tidewell("history", name, "--json"))
	require.Contains(t, c.Refused("mark", name, "d"), "keeps no history")
}

func rewindToBeforeTheFirstBoot(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, siteFolder(t, nil), "--no-start")
	c.Tidewell("mark", name, "empty")
	c.SQL(name, "CREATE TABLE once ()")
	c.Tidewell("rewind", name, "--to", "empty", "--yes")
	c.SQL(name, "CREATE TABLE once ()")
}

func rewindPastARaisedDiskLimit(t *testing.T, c *harness.Cluster, name string) {
	folder := siteFolder(t, nil)
	c.Deploy(name, folder, "--disk", "128M", "--no-start")
	c.Tidewell("mark", name, "small")
	c.Deploy(name, folder, "--disk", "1G", "--no-start")
	c.Tidewell("run", name, "sh", "-c", "yes | head -c 130M >/data/file")
	_, undo, _ := strings.Cut(c.Tidewell("rewind", name, "--to", "small", "--yes"), "To undo that: tidewell ")
	c.Sleep(name)
	c.Tidewell(strings.Fields(undo + " --yes")...)
	require.Equal(t, "130M\t/data/file", c.Tidewell("run", name, "--", "du", "-h", "--apparent-size", "/data/file"))
}
