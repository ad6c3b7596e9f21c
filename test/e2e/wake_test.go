package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestWake(t *testing.T) {
	runTogether(t, map[string]scenario{
		"fifty-cycles":  fiftyCycles,
		"parts":         partsWakeOnlyWhenAskedOrConnected,
		"restored-work": restoredPartsDoHeavyWork,
		"streams":       streamsKeepTheAppAwake,
	})
}

// wakeAndVisit puts the probe to sleep, and requires that a visit through the given node finds it as it was.
func wakeAndVisit(t *testing.T, c *harness.Cluster, name string, node int, last visit) visit {
	t.Helper()
	c.Sleep(name)
	reply := c.Get(c.Nodes[node%len(c.Nodes)], name, "/visit")
	require.Equal(t, last.next(), readVisit(t, reply))
	require.Equal(t, "image", reply.Wake())
	require.Contains(t, reply.Header.Get("Server-Timing"), "dur=")
	return last.next()
}

func fiftyCycles(t *testing.T, c *harness.Cluster, name string) {
	deployProbe(t, c, name)
	last := readVisit(t, c.GetPatiently(c.Nodes[0], name, "/visit"))
	require.NotEmpty(t, last.Session)
	for cycle := range 50 {
		last = wakeAndVisit(t, c, name, cycle, last)
	}
	require.Equal(t, probeRecords, c.Get(c.Nodes[0], name, "/heap").Body)
	require.Equal(t, "51", c.SQL(name, "SELECT count(*) FROM visits"))
}

func partsWakeOnlyWhenAskedOrConnected(t *testing.T, c *harness.Cluster, name string) {
	requireParts := func(state, web, db, cache app.State) {
		t.Helper()
		var status struct {
			Name, Owner string
			State       app.State
			Replicas    []string
			Parts       map[string]app.State
		}
		require.NoError(t, json.Unmarshal([]byte(c.Tidewell("status", name, "--json")), &status))
		require.Equal(t, map[string]app.State{"app": web, "db": db, "cache": cache}, status.Parts)
		require.Equal(t, state, status.State)
		require.Equal(t, name, status.Name)
		require.ElementsMatch(t, []string{"node0", "node1", "node2"}, status.Replicas)
		require.Contains(t, status.Replicas, status.Owner)
	}
	requireAllWake := func() {
		t.Helper()
		c.Eventually("connected parts wake together", func() bool {
			parts := c.Status(name).Parts
			return parts[app.Web] == app.Awake && parts[app.DB] == app.Awake && parts[app.Cache] == app.Awake
		})
	}

	c.Deploy(name, harness.Folder(t, map[string]string{"Procfile": `web: node -e "require('http').createServer((_, r) => r.end()).listen(process.env.PORT)"`}))
	requireParts(app.Awake, app.Awake, app.Stopped, app.Stopped)
	c.Tidewell("redis", name, "PING")
	c.SQL(name, "SELECT 1")
	c.Tidewell("sleep", name)
	require.Equal(t, "image", c.Get(c.Nodes[1], name, "/").Wake())
	requireParts(app.Awake, app.Awake, app.Asleep, app.Asleep)
	c.Tidewell("sleep", name)
	require.Equal(t, "PONG", c.Tidewell("redis", name, "PING"))
	requireParts(app.Awake, app.Asleep, app.Asleep, app.Awake)
	c.Tidewell("sleep", name)
	require.Equal(t, "1", c.SQL(name, "SELECT 1"))
	requireParts(app.Awake, app.Asleep, app.Awake, app.Asleep)

	deployProbe(t, c, name, "--health-path", "/static") // which keeps its connections, and has no front page
	last := readVisit(t, c.GetPatiently(c.Nodes[0], name, "/visit"))
	id := c.Status(name).ID
	require.NotEmpty(t, harness.Processes(id))

	c.Tidewell("sleep", name)
	require.Empty(t, harness.Processes(id))
	c.Tidewell("logs", name)
	c.Tidewell("ls")
	requireParts(app.Asleep, app.Asleep, app.Asleep, app.Asleep)

	require.Equal(t, "image", c.Get(c.Nodes[1], name, "/static").Wake())
	requireAllWake()
	require.Empty(t, c.Get(c.Nodes[2], name, "/static").Wake())

	c.Tidewell("sleep", name)
	require.Equal(t, "1", c.Tidewell("redis", name, "GET", "visits"))
	requireAllWake()

	c.Tidewell("sleep", name)
	require.Equal(t, "1", c.SQL(name, "SELECT count(*) FROM visits"))
	requireAllWake()

	wakeAndVisit(t, c, name, 0, last)
	requireParts(app.Awake, app.Awake, app.Awake, app.Awake)
}

func restoredPartsDoHeavyWork(t *testing.T, c *harness.Cluster, name string) {
	get := func(path string) string { return c.Get(c.Nodes[1], name, path).Body }
	deployProbe(t, c, name)
	last := readVisit(t, c.GetPatiently(c.Nodes[0], name, "/visit"))
	require.Equal(t, "true", get("/cache/fill"))
	database := openTunnel(t, c, name, "db")
	postgres := func(program string, args ...string) string {
		output, err := exec.CommandContext(c.Context(), postgresProgram(t, program), append(args, database)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	postgres("pgbench", "--initialize", "--quiet")

	last = wakeAndVisit(t, c, name, 2, last)
	require.Equal(t, probeRecords, get("/heap"))
	require.Equal(t, probeRecords, get("/cache/check"))

	last = wakeAndVisit(t, c, name, 2, last)
	require.Equal(t, "true", get("/gc"))
	require.Equal(t, probeRecords, get("/heap"))
	require.Equal(t, "OK", c.Tidewell("redis", name, "FLUSHALL"))
	require.Equal(t, "OK", c.Tidewell("redis", name, "MEMORY", "PURGE"))
	require.Equal(t, "0", get("/cache/check"))
	require.Equal(t, "true", get("/cache/fill"))
	require.Contains(t, postgres("pgbench", "--client=4", "--transactions=25"), "processed: 100/100")

	last.Cache = 0
	wakeAndVisit(t, c, name, 2, last)
	require.Equal(t, probeRecords, get("/heap"))
	require.Equal(t, probeRecords, get("/cache/check"))
	require.Empty(t, postgres("pg_amcheck", "--heapallindexed", "--parent-check"))
	require.Equal(t, "100|t", c.SQL(name, "SELECT count(*), sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts) FROM pgbench_history"))
}

// openTunnel runs the tunnel verb until the test ends, and returns the part's URL.
func openTunnel(t *testing.T, c *harness.Cluster, name, part string) string {
	lines := startVerb(t, c.Command("tunnel", name, part))
	require.True(t, lines.Scan())
	return lines.Text()
}

// startVerb starts a command that is killed when the test ends, and returns its output.
func startVerb(t *testing.T, cmd *exec.Cmd) *bufio.Scanner {
	output, err := cmd.StdoutPipe()
	require.NoError(t, err)
	cmd.Stderr = t.Output()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return bufio.NewScanner(output)
}

func postgresProgram(t *testing.T, name string) string {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + name)
	require.NotEmpty(t, found, "install postgresql")
	return found[len(found)-1]
}

func streamsKeepTheAppAwake(t *testing.T, c *harness.Cluster, name string) {
	deployProbe(t, c, name, "--idle", "500ms")
	last := readVisit(t, c.GetPatiently(c.Nodes[0], name, "/visit"))
	asleep := func() bool { return c.Status(name).State == app.Asleep }
	for _, node := range []*dev.Node{c.Owner(name), c.Others(c.Owner(name))[0]} {
		c.Eventually("the idle app sleeps", asleep)
		socket, resp, err := websocket.Dial(c.Context(), "ws://"+node.HTTP, &websocket.DialOptions{Host: name + ".localhost"})
		require.NoError(t, err)
		require.Equal(t, "image", resp.Header.Get("Tidewell-Wake"))

		body, send := io.Pipe()
		req, err := harness.NewRequest(c.Context(), node, http.MethodPost, name, "/echo", body)
		require.NoError(t, err)
		resp, err = harness.HTTP.Do(req)
		require.NoError(t, err)
		echoes := bufio.NewScanner(resp.Body)

		for round := range 2 {
			time.Sleep(time.Duration(round) * time.Second) // twice the idle time
			require.Contains(t, c.Status(name).AwakeBecause, "open requests")
			fmt.Fprintln(send, "round", round)
			require.True(t, echoes.Scan())
			require.Equal(t, fmt.Sprint("round ", round), echoes.Text())
			var got visit
			require.NoError(t, socket.Write(c.Context(), websocket.MessageText, []byte("visit")))
			require.NoError(t, wsjson.Read(c.Context(), socket, &got))
			last = last.next()
			require.Equal(t, last, got)
		}
		require.NoError(t, errors.Join(socket.CloseNow(), send.Close()))
		require.False(t, echoes.Scan())
		require.NoError(t, errors.Join(echoes.Err(), resp.Body.Close()))
	}
	large := strings.Repeat("0123456789abcdef", 2<<20)
	reply, err := harness.Send(c.Context(), c.Others(c.Owner(name))[0], http.MethodPost, name, "/echo", large)
	require.NoError(t, err)
	require.True(t, reply.Body == large)
}
