package ops

import (
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/client"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// customer runs verbs with a limited token, at one node.
type customer struct {
	t     *testing.T
	c     *harness.Cluster
	token string
	node  *dev.Node
}

func newCustomer(t *testing.T, c *harness.Cluster, flags ...string) customer {
	return customer{t, c, c.Tidewell(append([]string{"tokens", "create", "acme", "--app", "acme-*"}, flags...)...), c.Nodes[1]}
}

func (u customer) at(n *dev.Node) customer {
	u.node = n
	return u
}

func (u customer) command(args ...string) *exec.Cmd {
	cmd := u.c.Command(args...)
	cmd.Env = append(cmd.Env, "TIDEWELL_TOKEN="+u.token, "TIDEWELL_API="+u.node.API)
	return cmd
}

func (u customer) may(args ...string) string {
	u.t.Helper()
	out, err := u.command(args...).CombinedOutput()
	require.NoError(u.t, err, "%v\n%s", args, out)
	return string(out)
}

func (u customer) mayNot(why string, args ...string) {
	u.t.Helper()
	out, err := u.command(args...).CombinedOutput()
	require.Error(u.t, err, "%v\n%s", args, out)
	require.Contains(u.t, string(out), why, args)
}

type settings struct {
	Idle time.Duration `json:"idle_ns"`
	app.Limits
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

func settingsOf(t *testing.T, c *harness.Cluster, name string) settings {
	return decode[settings](t, c.Tidewell("settings", name, "--json"))
}

func TestCeilingsHoldForEveryVerb(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	folder := harness.NodeApp(t, nil)
	u := newCustomer(t, c)
	u.mayNot("--memory 900GiB is over the token's ceiling of 4GiB", "deploy", "acme-shop", folder, "--memory", "900G")
	u.mayNot("--disk 50TiB is over", "deploy", "acme-shop", folder, "--disk", "50T", "--no-start")
	u.mayNot("does not allow", "deploy", "acme", folder)
	require.Equal(t, "[]", c.Tidewell("ls", "--json"))

	c.Tidewell("tokens", "set", "acme", "--memory", "512M", "--disk", "1G", "--cpus", "1.5", "--idle", "2m", "--processes", "200")
	require.Regexp(t, `acme .* 512MiB +1GiB +1.5 +200 +2m0s +10`, c.Tidewell("tokens", "list"))
	u.may("deploy", "acme-shop", folder)
	atCeilings := settings{2 * time.Minute, app.Limits{MemoryBytes: 512 << 20, DiskBytes: 1 << 30, CPUs: 1.5, Processes: 200}}
	require.Equal(t, atCeilings, settingsOf(t, c, "acme-shop"))

	for _, n := range c.Nodes { // the home, and those that forward to it
		for flag, value := range map[string]string{"--memory": "513M", "--disk": "2G", "--cpus": "1.6", "--idle": "3m", "--processes": "201"} {
			u.at(n).mayNot(flag+" ", "settings", "acme-shop", flag, value)
		}
	}
	u.mayNot("over the token's ceiling", "deploy", "acme-shop", harness.NodeApp(t, map[string]string{"tidewell.toml": `memory = "1G"`}))
	u.mayNot("does not allow", "tokens", "set", "acme", "--memory", "9G")
	u.may("settings", "acme-shop", "--cpus", "0", "--processes", "0")
	require.Equal(t, atCeilings, settingsOf(t, c, "acme-shop"))

	// What the operator gave may stay. Once it is taken back, no rollback returns it.
	c.Tidewell("settings", "acme-shop", "--memory", "3G")
	u.may("env", "set", "acme-shop", "A=1")
	require.EqualValues(t, 3<<30, settingsOf(t, c, "acme-shop").MemoryBytes)
	c.Tidewell("settings", "acme-shop", "--memory", "512M")
	u.mayNot("--memory 3GiB is over", "rollback", "acme-shop")

	// Each command has the app's memory limit, so their number is bounded.
	var inputs []io.Closer
	var commands []*exec.Cmd
	for i := range 4 {
		cmd := u.at(c.Nodes[i%3]).command("run", "acme-shop", "--", "sh", "-c", "echo; cat")
		input, _ := cmd.StdinPipe()
		output, _ := cmd.StdoutPipe()
		require.NoError(t, cmd.Start())
		_, err := output.Read(make([]byte, 1))
		require.NoError(t, err)
		inputs, commands = append(inputs, input), append(commands, cmd)
	}
	u.mayNot("wait for one to end", "run", "acme-shop", "--", "true")
	for i, cmd := range commands {
		require.NoError(t, inputs[i].Close())
		require.NoError(t, cmd.Wait())
	}
	u.may("run", "acme-shop", "--", "true")

	c.Tidewell("tokens", "set", "acme", "--disk", "128M")
	large := harness.Folder(t, map[string]string{"Procfile": "web: true", "zeros": strings.Repeat("\x00", 129<<20)})
	u.mayNot("the app's files take 129 MiB", "deploy", "acme-large", large, "--no-start")

	for _, bad := range [][]string{{"--memory", "1M"}, {"--cpus=-1"}, {"--max-apps=-1"}, {"--idle", "0s"}, {"--processes", "0"}, {"--app", "*"}, {"--app", "a*b"}} {
		c.Refused(append([]string{"tokens", "create", "bad", "--app", "x"}, bad...)...)
	}
	require.Contains(t, c.Refused("tokens", "set", "nobody", "--cpus", "1"), "no such token")
}

func TestRacingDeploysFillExactlyTheTokensPlaces(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	folder := harness.Folder(t, map[string]string{"Procfile": "web: true"})
	c.Deploy("acme", folder, "--no-start")
	c.Deploy("extra", folder, "--no-start")
	u := newCustomer(t, c, "--app", "extra", "--app", "unmade", "--max-apps", "4")
	names := func(verb string, flags ...string) (all []string) {
		for _, found := range decode[[]client.App](t, u.may(append([]string{verb, "--json"}, flags...)...)) {
			all = append(all, found.Name)
		}
		return all
	}
	for round := range 3 {
		var racers sync.WaitGroup
		outputs := make([]string, 9)
		for i := range outputs {
			cmd := u.at(c.Nodes[i%3]).command("deploy", fmt.Sprintf("acme-%d-%d", round, i), folder, "--no-start")
			racers.Go(func() {
				out, _ := cmd.CombinedOutput()
				outputs[i] = string(out)
			})
		}
		racers.Wait()
		all := strings.Join(outputs, "")
		require.Equal(t, 3, strings.Count(all, "starts on its first request"), all)
		require.Equal(t, 6, strings.Count(all, "as many apps as its ceiling allows"), all)
		own := names("ls")
		require.Len(t, own, 4)
		require.Equal(t, "extra", own[3])
		require.Equal(t, own, names("usage"))
		require.Equal(t, own[1:3], names("ls", "--after", own[0], "--limit", "2"))
		require.Equal(t, own[:3], names("ls", "--prefix", "a"))
		require.Empty(t, names("ls", "--prefix", "b"))
		u.mayNot("as many apps", "deploy", "unmade", folder, "--no-start")
		u.may("deploy", own[0], folder, "--no-start")
		for _, name := range own[:3] {
			u.may("destroy", name, "--yes")
		}
	}
	u.mayNot("does not allow", "usage", "acme")
}

func TestPostgresSharesTheAppsCPULimit(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, nil))
	c.Tidewell("settings", "hello", "--cpus", "0.25")
	burn := func() {
		t.Helper()
		c.SQL("hello", "select 1")
		began, before := time.Now(), usageOf(t, c).CPU
		c.SQL("hello", "do $$ declare t timestamptz := clock_timestamp(); begin while clock_timestamp() < t + '2s' loop end loop; end $$")
		used := usageOf(t, c).CPU - before
		require.Greater(t, used, 100*time.Millisecond)
		require.Less(t, used, time.Since(began)/4+100*time.Millisecond)
	}
	burn() // the same server as before the change
	c.Sleep("hello")
	burn()
}

func usageOf(t *testing.T, c *harness.Cluster) client.Usage {
	t.Helper()
	return decode[client.Usage](t, c.Tidewell("usage", "hello", "--json"))
}

const sendsAMegabyte = `require('http').createServer((_, response) => response.end(Buffer.alloc(1e6))).listen(process.env.PORT)`

func TestUsageSurvivesMovesAndRestarts(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	began := time.Now()
	c.Deploy("hello", harness.NodeApp(t, map[string]string{"server.js": sendsAMegabyte}))
	visit := func() {
		for _, n := range c.Nodes {
			require.Len(t, c.GetPatiently(n, "hello", "/").Body, 1e6)
		}
	}
	visit()
	first := usageOf(t, c)
	require.EqualValues(t, 3, first.Requests)
	require.InDelta(t, 3e6, first.SentBytes, 2000)
	require.Positive(t, first.CPU)
	c.Tidewell("run", "hello", "--", "sh", "-c", "head -c 5000000 /dev/urandom >/data/file && sync /data/file")
	require.GreaterOrEqual(t, usageOf(t, c).StoredBytes, first.StoredBytes+5e6)

	c.Sleep("hello")
	asleep, epoch := usageOf(t, c), c.Status("hello").Epoch
	require.Greater(t, asleep.Awake, first.Awake)
	require.Less(t, asleep.Awake, time.Since(began))
	require.Equal(t, epoch, c.Status("hello").Epoch, "asking woke it")
	c.Tidewell("move", "hello", c.Others(c.Owner("hello"))[0].Name)
	require.Equal(t, asleep, usageOf(t, c))

	visit()
	c.Tidewell("restart", "hello")
	visit()
	c.Sleep("hello")
	last := usageOf(t, c)
	require.EqualValues(t, 9, last.Requests)
	require.InDelta(t, 9e6, last.SentBytes, 6000)
	require.Greater(t, last.CPU, asleep.CPU)
	c.Restart(c.Nodes...)
	require.Equal(t, []client.Usage{last}, decode[[]client.Usage](t, c.Tidewell("usage", "--json")))
	c.Owner("hello").Kill()
	c.Eventually("another replica tells", func() bool {
		found, err := c.API(c.Live()).Usage(c.Context(), "hello")
		return err == nil && found == last
	})
	require.Regexp(t, `hello .* 9 +8.58\dMiB .*home does not answer`, c.Tidewell("usage"))
}

func TestSettingsChangeWithoutTheFolder(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("hello", harness.NodeApp(t, nil), "--memory", "1G")
	count(t, c, c.Nodes[0])
	c.Tidewell("settings", "hello", "--idle", "1s", "--disk", "2G", "--cron", "0 3 * * * /nightly")
	require.Regexp(t, `(?s)idle +1s.*memory +1GiB.*disk +2GiB.*cron +0 3 \* \* \* /nightly`, c.Tidewell("settings", "hello"))
	c.Eventually("it sleeps", func() bool { return c.Status("hello").State == app.Asleep })
	got, _ := count(t, c, c.Nodes[0])
	require.Equal(t, counters{Memory: 1, Cache: 2, Database: 2}, got)
	require.NotContains(t, c.Tidewell("settings", "hello", "--cron", "none", "--json"), "nightly")
	c.Refused("settings", "hello", "--memory", "1M")
	c.Refused("settings", "absent", "--idle", "1m")
	require.NotContains(t, c.Tidewell("ls"), "absent")
}
