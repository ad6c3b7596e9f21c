package ops

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/store/group/marks"
	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
	"tidewell/test/harness"
)

// roll runs the verb with a command that, like a reboot, only asks. It stops each node that is asked for, calls
// whileOff and starts it. The command fails for the node that has a file in the folder "refuse".
func roll(t *testing.T, c *harness.Cluster, whileOff func(*dev.Node), flags ...string) (restarted []string, output string, err error) {
	t.Helper()
	const script = `test ! -e "$0/refuse/{node}" && touch "$0/$TIDEWELL_NODE.asked"`
	var text strings.Builder
	cmd := c.Command(slices.Concat([]string{"roll"}, flags, []string{"--", "sh", "-c", script, c.Dir})...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(cmd.Env, "XDG_CACHE_HOME="+c.Dir), &text, &text
	require.NoError(t, cmd.Start())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		err = cmd.Wait()
	}()
	for ; !wait.Closed(ended); time.Sleep(20 * time.Millisecond) {
		for _, n := range c.Nodes {
			if os.Remove(filepath.Join(c.Dir, n.Name+".asked")) == nil {
				n.Stop(c.Context())
				whileOff(n)
				require.NoError(t, n.Start())
				restarted = append(restarted, n.Name)
			}
		}
	}
	return restarted, text.String(), err
}

func TestARollOfRebootsKeepsEveryCacheAndGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	c := startUpdatableWith(t, harness.Options{})
	_, output, _ := roll(t, c, nil, "--reboot")
	require.Contains(t, output, "under three machines")
	for _, n := range c.Nodes {
		n.Argv = append(n.Argv, "--machine", n.Name)
	}
	c.Restart(c.Nodes...)
	c.Deploy("hello", harness.NodeApp(t, nil))
	requireVisit(t, c, "hello", "", counters{1, 1, 1})
	c.Sleep("hello")
	listed, err := client.New(c.Nodes[0].API, c.Token).Nodes(c.Context(), client.NodeQuery{})
	require.NoError(t, err)
	downgrade := func(n *dev.Node) {
		harness.WriteFiles(t, systemOf(n), map[string]string{"kernel": "98.1.0\n"})
		require.NoError(t, os.Remove(filepath.Join(marks.Dir, listed[slices.Index(c.Nodes, n)].ID)), "as a reboot does")
	}

	restarted, output, err := roll(t, c, downgrade, "--reboot")
	require.Error(t, err)
	require.Contains(t, output, "every app will boot")
	require.Equal(t, []string{"node0"}, restarted)

	harness.WriteFiles(t, c.Dir, map[string]string{"refuse/node2": ""})
	restarted, output, err = roll(t, c, downgrade, "--reboot")
	require.Error(t, err)
	require.Contains(t, output, "the command failed for node2")
	require.Equal(t, []string{"node0", "node1"}, restarted)
	require.NotContains(t, output, "may still wait for a reboot")
	require.Regexp(t, `node1 .* 98\.1\.0 +[0-9.]+GiB +[0-9.]+GiB +\w{8}\nnode2 .* 99\.1\.0 `, c.Tidewell("nodes"))

	require.NoError(t, os.RemoveAll(filepath.Join(c.Dir, "refuse")))
	restarted, output, err = roll(t, c, downgrade, "--reboot")
	require.NoError(t, err, output)
	require.Equal(t, []string{"node2"}, restarted)
	var got counters
	c.GetPatiently(c.Live(), "hello", "/").JSON(t, &got)
	require.Equal(t, counters{1, 2, 2}, got)
}

func TestACheckupNamesAnAppThatKeepsCrashingWhileItIsWell(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	n, api := c.Nodes[0], c.API(c.Nodes[0])
	const server = `require("http").createServer((q, r) => q.url == "/crash" ? process.exit(1) : r.end()).listen(process.env.PORT)`
	c.Deploy("flaky", harness.Folder(t, map[string]string{"Procfile": "web: node s.js", "s.js": server}))
	listed, err := api.Nodes(c.Context(), client.NodeQuery{})
	require.NoError(t, err)
	for _, unsteady := range [][]string{nil, {"flaky"}} {
		c.Get(n, "flaky", "/crash")
		c.Eventually("it is said to have crashed", func() bool {
			now, err := api.BriefCheckup(c.Context(), []string{listed[0].ID})
			return err == nil && slices.Equal(now.Nodes[0].Crashed, []string{"flaky"})
		})
		c.Eventually("it is up again", func() bool { return c.Get(n, "flaky", "/").Status == http.StatusOK })
		now, err := api.BriefCheckup(c.Context(), []string{listed[0].ID})
		require.NoError(t, err)
		require.Equal(t, unsteady, now.Nodes[0].Unsteady)
		require.Empty(t, now.Nodes[0].Failing)
	}
}

func TestTwoRollsChangeTheClusterKeyUnderARunningApp(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	old, err := os.ReadFile(filepath.Join(c.Dir, "key"))
	require.NoError(t, err)
	for _, n := range c.Nodes { // each gets a key of its own, and derives the token from that
		harness.WriteFiles(t, n.Dir, map[string]string{"key": string(old)})
		at := slices.Index(n.Argv, "--key-file")
		n.Kill()
		n.Argv = slices.Delete(n.Argv, at, at+4)
		require.NoError(t, n.Start())
	}
	useToken := func(name string) {
		c.Eventually("the token is written", func() bool {
			token, err := os.ReadFile(filepath.Join(c.Nodes[0].Dir, name))
			c.Token = strings.TrimSpace(string(token))
			c.Cluster.Token = c.Token
			return err == nil
		})
		require.NoError(t, c.Await(c.Context(), c.Nodes...))
	}
	useToken("token")
	oldToken := c.Token
	c.Deploy("hello", harness.NodeApp(t, nil))
	limited := c.Tidewell("tokens", "create", "ci", "--app", "hello")
	visits := 0
	rollWith := func(change func(key string) error) {
		restarted, output, err := roll(t, c, func(n *dev.Node) {
			require.NoError(t, change(filepath.Join(n.Dir, "key")))
			var got counters
			c.GetPatiently(c.Live(), "hello", "/").JSON(t, &got)
			visits++
			require.Equal(t, counters{visits, visits, visits}, got)
		})
		require.NoError(t, err, output)
		require.Len(t, restarted, 3)
	}
	rollWith(func(key string) error {
		return os.WriteFile(key+".next", []byte("another key that is long enough"), 0o600)
	})
	require.Len(t, strings.Split(c.Tidewell("nodes"), ","), 1+3, "each has two keys")
	useToken("token.next")
	rollWith(func(key string) error { return os.Rename(key+".next", key) })

	for _, n := range c.Nodes {
		_, err := client.New(n.API, oldToken).Nodes(c.Context(), client.NodeQuery{})
		refusal, _ := errors.AsType[*client.Error](err)
		require.Equal(t, http.StatusUnauthorized, refusal.Status)
		_, err = client.New(n.API, limited).Status(c.Context(), "hello")
		require.NoError(t, err)
	}
	stale := c.Nodes[2]
	stale.Kill()
	harness.WriteFiles(t, stale.Dir, map[string]string{"key": string(old)})
	require.NoError(t, stale.Start())
	c.Eventually("the old key opens nothing", func() bool { return strings.Contains(stale.LogTail(), "waiting for neighbours") })
}

func TestASleeperThatIsMovedOntoAPreparedNodeKeepsItsCache(t *testing.T) {
	t.Parallel()
	c := startUpdatableWith(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, nil))
	requireVisit(t, c, "hello", "", counters{1, 1, 1})
	c.Sleep("hello")
	prepared := c.Others(c.Owner("hello"))[0]
	c.Tidewell("prepare-reboot", prepared.Name)
	c.Tidewell("move", "hello", prepared.Name)
	prepared.Stop(c.Context())
	for _, n := range c.Nodes {
		harness.WriteFiles(t, systemOf(n), map[string]string{"kernel": "98.1.0\n"})
	}
	c.Restart(c.Nodes...)
	var got counters
	c.GetPatiently(prepared, "hello", "/").JSON(t, &got)
	require.Equal(t, counters{1, 2, 2}, got)
}
