package ops

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/front/client"
	"tidewell/internal/store/group/marks"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

const allNotes = "SELECT string_agg(v, ' ' ORDER BY v) FROM notes"

func marksOf(t *testing.T, c *harness.Cluster, n *dev.Node) string {
	nodes, err := c.API(n).Nodes(c.Context(), client.NodeQuery{})
	require.NoError(t, err)
	return filepath.Join(marks.Dir, nodes[slices.IndexFunc(nodes, func(listed client.Node) bool { return listed.Name == n.Name })].ID)
}

// What becomes of a node's marks when its disk is put back.
func keepMarks(string, []byte) error             { return nil }
func loseMarks(path string, _ []byte) error      { return os.Remove(path) }
func restoreMarks(path string, old []byte) error { return os.WriteFile(path, old, 0o600) }

// rollBack leaves the row "forgotten" only on a node that is down.
func rollBack(t *testing.T, c *harness.Cluster, alsoForgotten func(), treatMarks func(path string, old []byte) error) (rolledBack, knowing, unaware *dev.Node) {
	var flags []string
	if earlier, _ := c.API(c.Live()).Status(c.Context(), "hello"); earlier.Account != "" { // a test may have given it an owner
		flags = []string{"--account", earlier.Account}
	}
	c.Deploy("hello", harness.NodeApp(t, nil), flags...)
	c.SQL("hello", "CREATE TABLE notes AS SELECT 'base' AS v")
	c.Sleep("hello")
	rolledBack = c.Owner("hello")
	knowing, unaware = c.Others(rolledBack)[0], c.Others(rolledBack)[1]
	marksFile := marksOf(t, c, rolledBack)
	unaware.Kill()
	rolledBack.Kill()
	oldMarks, err := os.ReadFile(marksFile)
	require.NoError(t, err)
	groups, snapshot := filepath.Join(rolledBack.Dir, "groups"), filepath.Join(c.Dir, "snapshot")
	require.NoError(t, exec.Command("cp", "-a", groups, snapshot).Run())
	c.Restart(rolledBack)
	c.SQL("hello", "INSERT INTO notes VALUES ('forgotten')")
	c.Sleep("hello")
	alsoForgotten()
	knowing.Kill()
	rolledBack.Kill()

	// With its latest identity, no neighbour can tell from the node's counter.
	require.NoError(t, os.Rename(filepath.Join(groups, ".identity"), filepath.Join(snapshot, ".identity")))
	require.NoError(t, os.RemoveAll(groups))
	require.NoError(t, os.Rename(snapshot, groups))
	require.NoError(t, treatMarks(marksFile, oldMarks))
	c.Restart(rolledBack, unaware)
	return rolledBack, knowing, unaware
}

func awaitDown(c *harness.Cluster, asked ...*dev.Node) {
	for _, n := range asked {
		c.Eventually("a node is listed as down", func() bool {
			down, _ := c.API(n).Nodes(c.Context(), client.NodeQuery{State: "down"})
			return len(down) == 1
		})
	}
}

func TestANodeWithAnOldDiskServesNothingUntilTheOneThatKnowsBetterIsBack(t *testing.T) {
	t.Parallel()
	for name, treatMarks := range map[string]func(string, []byte) error{"restarted": keepMarks, "rebooted": loseMarks} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{})
			rolledBack, knowing, unaware := rollBack(t, c, func() {}, treatMarks)
			require.Equal(t, http.StatusServiceUnavailable, c.Get(rolledBack, "hello", "/").Status)
			awaitDown(c, rolledBack, unaware)
			require.Contains(t, c.Tidewell("status", "hello"), knowing.Name+" must vouch")
			c.Restart(knowing)
			c.GetPatiently(unaware, "hello", "/")
			require.Equal(t, "base forgotten", c.SQL("hello", allNotes))
			require.Empty(t, c.Status("hello").Forks)
		})
	}
}

func TestAnAppOnADiskThatIsKnownToBeOldNeedsRecover(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	rolledBack, knowing, unaware := rollBack(t, c, func() {}, keepMarks)
	awaitDown(c, rolledBack, unaware)
	require.Contains(t, c.Tidewell("status", "hello"), "GONE BACK IN TIME")
	c.Tidewell("remove", knowing.Name, "--yes")
	require.Contains(t, c.Tidewell("recover", "--all", "--yes"), "hello: recovered")
	c.GetPatiently(unaware, "hello", "/")
	require.Equal(t, "base", c.SQL("hello", allNotes))
}

func TestAfterAPowerLossStatusNamesTheCommandThatGivesUpALostNode(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, nil))
	c.SQL("hello", "CREATE TABLE notes AS SELECT 'base' AS v")
	files := []string{marksOf(t, c, c.Nodes[0]), marksOf(t, c, c.Nodes[1]), marksOf(t, c, c.Nodes[2])}
	for i, n := range c.Nodes {
		n.Kill()
		require.NoError(t, os.Remove(files[i]))
	}
	c.Restart(c.Nodes[:2]...)
	awaitDown(c, c.Nodes[:2]...)
	command := regexp.MustCompile("`tidewell remove (\\w+)`").FindStringSubmatch(c.Tidewell("status", "hello"))
	require.NotNil(t, command)
	c.Tidewell("remove", command[1], "--yes")
	c.GetPatiently(c.Nodes[0], "hello", "/")
	require.Equal(t, "base", c.SQL("hello", allNotes))
}

// forkHistory leaves the row "forgotten" on a node that is down, and "new" on the two others. That takes a snapshot of the memory too.
func forkHistory(t *testing.T, c *harness.Cluster, alsoForgotten func()) (rolledBack, knowing, unaware *dev.Node) {
	rolledBack, knowing, unaware = rollBack(t, c, alsoForgotten, restoreMarks)
	c.GetPatiently(rolledBack, "hello", "/")
	c.SQL("hello", "INSERT INTO notes VALUES ('new')")
	c.Sleep("hello")
	return rolledBack, knowing, unaware
}

func awaitKeptCopy(c *harness.Cluster) (kept client.Fork) {
	c.Eventually("a copy is set aside", func() bool {
		forks := c.Status("hello").Forks
		if len(forks) == 1 {
			kept = forks[0]
		}
		return kept.Kind == "fork"
	})
	return kept
}

func TestWritesThatARollbackLostAreKeptAndReported(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Tidewell("tokens", "create", "leaked", "--metrics")
	_, knowing, _ := forkHistory(t, c, func() {
		c.Deploy("hello", harness.NodeApp(t, map[string]string{"forgotten.txt": "a release that only the fork names"}))
		c.Sleep("hello")
		c.Tidewell("tokens", "revoke", "leaked")
		c.Tidewell("tokens", "create", "leaked", "--metrics") // by which the other replica learns of that commit
		c.Tidewell("tokens", "revoke", "leaked")
	})
	require.Contains(t, c.Tidewell("tokens", "list"), "leaked", "nothing can tell yet")
	c.Restart(knowing)

	kept := awaitKeptCopy(c)
	require.Equal(t, knowing.Name, kept.Node)
	for _, verb := range [][]string{{"status", "hello"}, {"ls"}, {"logs", "hello"}, {"forks"}} {
		require.Contains(t, c.Tidewell(verb...), kept.ID)
	}
	require.Regexp(t, `tidewell_forks [1-9]`, metricsOf(t, c, knowing))
	b := openDashboard(t, c, knowing)
	b.signIn(c.Token)
	b.shows("#apps", "hello")
	b.click("#apps a")
	b.shows("#app-facts", knowing.Name+" has acknowledged writes")
	c.Eventually("the token is revoked again", func() bool { return c.Tidewell("tokens", "list", "--json") == "[]" })
	c.Eventually("the app moves to that node", func() bool { return c.Command("move", "hello", knowing.Name).Run() == nil })
	require.Equal(t, "base new", c.SQL("hello", allNotes))

	require.Contains(t, c.Refused("forks", "open", kept.ID, "hello", "--yes"), "a new name")
	c.Tidewell("forks", "open", kept.ID, "rescued", "--yes")
	copies, _ := filepath.Glob(filepath.Join(filepath.Dir(knowing.Dir), "*", "groups", "app-rescued.????????????"))
	require.Greater(t, len(copies), 1, "no write may rest on one disk")
	require.Equal(t, "base forgotten", c.SQL("rescued", allNotes))
	require.Empty(t, c.Status("hello").Forks)
	c.Tidewell("backup", "rescued", filepath.Join(harness.TempDir(t), "backup"))
	c.Eventually("the new app has three replicas", func() bool { return len(c.Status("rescued").Replicas) == 3 })
}

// tieHistories leaves one replica with each history, and removes the third.
func tieHistories(t *testing.T, c *harness.Cluster) (knowing, unaware *dev.Node) {
	rolledBack, knowing, unaware := forkHistory(t, c, func() {})
	rolledBack.Kill()
	c.Restart(knowing)
	c.Eventually("the first node is removed", func() bool { return c.Command("remove", rolledBack.Name, "--yes").Run() == nil })
	require.Regexp(t, `\nhello +\(choose`, c.Tidewell("recover", "--list"))
	return knowing, unaware
}

func TestOfTwoOppositeChoicesOnlyOneTakesEffect(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true})
	knowing, unaware := tieHistories(t, c)
	chosen := c.Arm(knowing, "recover.chosen", "wait")
	var first errgroup.Group
	first.Go(c.Command("recover", "hello", "--from", knowing.Name, "--yes").Run)
	chosen.Await()
	require.Contains(t, c.Refused("recover", "hello", "--from", unaware.Name, "--yes"), "another order")
	chosen.Release()
	require.NoError(t, first.Wait())
	require.Equal(t, "base forgotten", c.SQL("hello", allNotes))
}

func TestRecoverChoosesBetweenTwoHistories(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	knowing, unaware := tieHistories(t, c)
	refusal := c.Get(knowing, "hello", "/")
	require.Equal(t, http.StatusServiceUnavailable, refusal.Status)
	require.Contains(t, refusal.Body, "copies of the app's data differ")
	require.Contains(t, c.Tidewell("status", "hello"), "one of two histories")
	require.Contains(t, c.Refused("recover", "hello", "--yes"), "--from "+knowing.Name)

	c.Tidewell("recover", "--all", "--from", knowing.Name, "--yes")
	require.Equal(t, "base forgotten", c.SQL("hello", allNotes))
	kept := awaitKeptCopy(c)
	require.Equal(t, unaware.Name, kept.Node)
	for range 2 {
		_, err := c.AddNode(c.Context())
		require.NoError(t, err)
	}
	require.Contains(t, c.Refused("drain", unaware.Name), "keep its disk")
	require.Contains(t, c.Refused("forks", "drop", kept.ID), "not confirmed")
	c.Tidewell("forks", "drop", kept.ID, "--yes")
	require.NotContains(t, c.Tidewell("forks"), "hello")
	left, _ := filepath.Glob(filepath.Join(unaware.Dir, "groups", "*hello*@fork*"))
	require.Empty(t, left)
}

func TestAForgottenDestroyKeepsWhatWasWrittenSince(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	_, knowing, _ := forkHistory(t, c, func() { c.Tidewell("destroy", "hello", "--yes") })
	c.Restart(knowing)
	var apps []client.App
	c.Eventually("both copies are set aside", func() bool {
		apps, _ = c.API(c.Live()).Apps(c.Context(), client.AppQuery{})
		return len(apps) == 1 && len(apps[0].Forks) == 2
	})
	require.Contains(t, c.Tidewell("ls"), apps[0].Forks[0].ID)
	c.Tidewell("destroy", "hello", "--lost", "--yes")
	c.Tidewell("forks", "open", apps[0].Forks[0].ID, "hello", "--yes")
	require.Equal(t, "base new", c.SQL("hello", allNotes))
}

func TestCopiesPassBetweenNodesThatKeepAHistoryAndThoseThatDoNot(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "193cba1"), Nodes: 2})
	c.Deploy("hello", harness.NodeApp(t, nil))
	c.SQL("hello", "CREATE TABLE notes (v text)")
	for i, n := range c.Nodes {
		c.Sleep("hello")
		n.Stop(c.Context())
		c.Nodes[0].Argv[0] = harness.Binary(t, false)
		logs, _ := filepath.Glob(filepath.Join(n.Dir, "groups", "app-hello.*", "log"))
		require.NoError(t, os.Truncate(logs[0], 4096))
		c.Restart(n)
		require.Equal(t, http.StatusOK, c.GetPatiently(n, "hello", "/").Status) // a pair commits nothing without both
		c.SQL("hello", fmt.Sprintf("INSERT INTO notes VALUES ('%d')", i))
	}
	require.Equal(t, "0 1", c.SQL("hello", allNotes))
	forks, err := c.API(c.Nodes[0]).Forks(c.Context(), false)
	require.NoError(t, err)
	require.Empty(t, forks)
}
