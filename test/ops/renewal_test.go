package ops

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/known"
	"tidewell/test/harness"
)

// waitingBoot goes on only while the cache has no key "hold", and counts each boot there. It fails while that key is "fail".
const waitingBoot = `ask() { redis-cli -u "$REDIS_URL" "$@" 2>/dev/null; }
ask incr boots
while hold=$(ask get hold); [ -n "$hold" ]; do [ "$hold" = fail ] && exit 1; sleep 0.05; done
exec node server.js`

func waitingApp(t *testing.T) string {
	return harness.NodeApp(t, map[string]string{"Procfile": "web: sh boot.sh", "boot.sh": waitingBoot})
}

func awaitBoots(c *harness.Cluster, name string, least int) {
	c.Eventually(fmt.Sprint("boot ", least, " has begun"), func() (ok bool) {
		var boots int
		_, _ = fmt.Sscan(strings.Trim(c.Tidewell("redis", name, "GET", "boots"), "\"\n"), &boots)
		return boots >= least
	})
}

func TestAnAwakeAppIsRenewedBesideItsPredecessor(t *testing.T) {
	t.Parallel()
	c := startUpdatable(t, "--renew-within", "2s")
	c.Deploy("busy", waitingApp(t), "--idle", "1h")
	requireVisit(t, c, "busy", "", counters{1, 1, 1})
	before := c.Status("busy")

	c.Tidewell("redis", "busy", "SET", "hold", "fail")
	update(t, runtimeFiles(t), c.Nodes...)
	awaitBoots(c, "busy", 3)
	requireVisit(t, c, "busy", "", counters{2, 2, 2}) // a successor that fails changes nothing

	c.Tidewell("redis", "busy", "SET", "hold", "wait")
	c.Eventually("a successor waits", func() bool { return strings.Contains(commandLines(c, "busy"), "boot.sh") })
	requireVisit(t, c, "busy", "", counters{3, 3, 3})

	c.Tidewell("redis", "busy", "DEL", "hold")
	c.Eventually("only the servers wait", func() bool {
		return slices.Equal(c.Status("busy").OutdatedParts, []app.Part{app.DB, app.Cache})
	})
	requireVisit(t, c, "busy", "", counters{1, 4, 4})
	after := c.Status("busy")
	require.Equal(t, before.Epoch, after.Epoch)
	require.Equal(t, before.Version, after.Version)
	require.Equal(t, before.Details[app.DB].Ready, after.Details[app.DB].Ready)
	require.Regexp(t, `\ndb .*; outdated\n`, c.Tidewell("status", "busy"))

	c.Sleep("busy")
	awaitRenewed(t, c, "busy")
	c.Eventually("it sleeps again", func() bool { s := c.Status("busy"); return s.State == app.Asleep && s.Parts[app.Web] == app.Asleep })
	requireVisit(t, c, "busy", "image", counters{1, 5, 5})
	require.False(t, runsFormerFiles(t, c, "busy"))
	log, err := os.ReadFile(c.Owner("busy").LogPath())
	require.NoError(t, err)
	require.NotContains(t, string(log), "image is unusable")
}

func TestADeployCallsARenewalOff(t *testing.T) {
	t.Parallel()
	c := startUpdatable(t, "--renew-within", "2s")
	c.Deploy("busy", waitingApp(t), "--idle", "1h")
	c.Tidewell("redis", "busy", "SET", "hold", "wait")
	update(t, runtimeFiles(t)[1:2], c.Nodes...)
	awaitBoots(c, "busy", 2)
	c.Deploy("busy", harness.NodeApp(t, nil), "--idle", "1h")
	requireVisit(t, c, "busy", "", counters{1, 1, 1})
	c.Eventually("nothing is left to renew", func() bool { return !c.Status("busy").Outdated })
}

// Version 1 is the first only at its deploy.
func TestARenewedAppWithFilesStopsBeforeItsSuccessorBoots(t *testing.T) {
	t.Parallel()
	c := startUpdatable(t, "--renew-within", "2s")
	c.Deploy("busy", harness.NodeApp(t, map[string]string{
		"Procfile": "web: exec 9>>/data/lock; flock -n 9 && echo alone >&9 || echo beside >&9; exec node server.js",
	}), "--idle", "1h")
	update(t, runtimeFiles(t)[1:2], c.Nodes...)
	awaitRenewed(t, c, "busy")
	require.Equal(t, "alone\nalone", c.Tidewell("run", "busy", "--", "cat", "/data/lock"))
}

// loneServer counts its visits, and calls no server.
const loneServer = `let visits = 0
require("http").createServer((req, res) => res.end(req.method == "GET" ? String(++visits) : "")).listen(process.env.PORT)`

func loneApp(t *testing.T) string {
	return harness.Folder(t, map[string]string{"Procfile": "web: node server.js", "server.js": loneServer})
}

func TestOnlyOutdatedPartsAreRenewedWhereConnectionsAllow(t *testing.T) {
	t.Parallel()
	c, files := startUpdatable(t, "--renew-within", "2s"), runtimeFiles(t)
	c.Deploy("pooled", harness.NodeApp(t, nil))
	c.Deploy("lone", loneApp(t))
	visitLone := func(want string) {
		reply := c.GetPatiently(c.Live(), "lone", "/")
		require.Equal(t, [2]any{http.StatusOK, want}, [2]any{reply.Status, reply.Body})
	}
	requireVisit(t, c, "pooled", "", counters{1, 1, 1})
	visitLone("1")
	c.Tidewell("redis", "lone", "SET", "key", "kept")
	serverOf := func(name string) string { return c.SQL(name, "SELECT pg_postmaster_start_time()") }
	server := serverOf("pooled")
	renewAsleep := func(file string, names ...string) {
		epochs := map[string]uint64{}
		for _, name := range names {
			c.Sleep(name)
			epochs[name] = c.Status(name).Epoch
		}
		update(t, []string{file}, c.Nodes...)
		for _, name := range names {
			c.Eventually(name+" is renewed, and sleeps", func() bool {
				s := c.Status(name)
				return s.Epoch > epochs[name] && !s.Outdated && s.State == app.Asleep && s.Parts[app.Web] == app.Asleep && s.Parts[app.Cache] == app.Asleep
			})
		}
	}

	renewAsleep(files[2], "pooled", "lone") // Redis
	visitLone("2")
	require.Contains(t, c.Tidewell("redis", "lone", "GET", "key"), "kept")
	requireVisit(t, c, "pooled", "image", counters{1, 2, 2})
	require.False(t, runsFormerFiles(t, c, "lone") || runsFormerFiles(t, c, "pooled"))

	cache := c.Tidewell("redis", "pooled", "INFO", "server")
	renewAsleep(files[1], "pooled") // Node
	requireVisit(t, c, "pooled", "image", counters{1, 3, 3})
	require.Equal(t, server, serverOf("pooled"))
	_, runID, _ := strings.Cut(cache, "run_id:")
	require.Contains(t, c.Tidewell("redis", "pooled", "INFO", "server"), runID[:40])
	require.False(t, runsFormerFiles(t, c, "pooled"))
}

func commandLines(c *harness.Cluster, name string) (all string) {
	for _, pid := range harness.Processes(c.Status(name).ID) {
		line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		all += string(line) + "\n"
	}
	return all
}

func TestASleeperThatWasLatelyUsedIsRenewedAsIfItWereAwake(t *testing.T) {
	t.Parallel()
	c := startUpdatable(t, "--renew-within", "20s")
	c.Deploy("lively", waitingApp(t), "--idle", "1h")
	requireVisit(t, c, "lively", "", counters{1, 1, 1})
	c.Tidewell("redis", "lively", "SET", "hold", "wait")
	c.Sleep("lively")
	update(t, runtimeFiles(t)[:1], c.Nodes...) // all parts map libc. To copy Node too can take longer than the lull
	visits := 1
	for ; !strings.Contains(commandLines(c, "lively"), "boot.sh"); time.Sleep(2 * time.Second) {
		var got counters
		c.GetPatiently(c.Live(), "lively", "/").JSON(t, &got)
		visits++
		require.Equal(t, counters{visits, visits, visits}, got)
		_ = c.Command("sleep", "lively").Run() // it fails once the renewal has begun
	}
	requireVisit(t, c, "lively", "", counters{visits + 1, visits + 1, visits + 1})
}

// holdInSandbox opens files as the app sees them, until the test ends. A dying process does so for a moment, and a scanner for longer.
func holdInSandbox(t *testing.T, c *harness.Cluster, name string, paths []string) {
	for _, pid := range harness.Processes(c.Status(name).ID) {
		if program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); strings.HasSuffix(program, "/node") {
			for _, path := range paths {
				file, err := os.Open(fmt.Sprintf("/proc/%d/root%s", pid, path))
				require.NoError(t, err)
				t.Cleanup(func() { _ = file.Close() })
			}
			return
		}
	}
	require.Fail(t, "the app does not run")
}

func TestARenewedAppWakesWhoeverHoldsItsFormerFiles(t *testing.T) {
	t.Parallel()
	c, files := startUpdatableWith(t, harness.Options{Nodes: 1}), runtimeFiles(t)[:2]
	c.Deploy("hello", harness.NodeApp(t, nil), "--idle", "1h")
	requireVisit(t, c, "hello", "", counters{1, 1, 1})
	holdInSandbox(t, c, "hello", files)
	update(t, files, c.Nodes...)
	c.Tidewell("restart", "hello")
	for visit := 1; visit <= 2; visit++ {
		c.Sleep("hello")
		requireVisit(t, c, "hello", "image", counters{visit, visit + 1, visit + 1})
	}
}

// The app keeps its image, and so its overlays.
func TestARenewalBootsWhatIsInstalledWhoeverHoldsTheFormerFile(t *testing.T) {
	t.Parallel()
	c, redis := startUpdatableWith(t, harness.Options{Nodes: 1, NodeFlags: []string{"--renew-within", "2s"}}), runtimeFiles(t)[2:]
	c.Deploy("lone", loneApp(t), "--idle", "1h")
	c.Tidewell("redis", "lone", "SET", "key", "kept")
	holdInSandbox(t, c, "lone", redis)
	c.Sleep("lone")
	update(t, redis, c.Nodes...)
	awaitRenewed(t, c, "lone")
	c.Eventually("it sleeps again", func() bool { s := c.Status("lone"); return s.State == app.Asleep && s.Parts[app.Cache] == app.Asleep })
	require.Contains(t, c.Tidewell("redis", "lone", "GET", "key"), "kept")
	require.False(t, runsFormerFiles(t, c, "lone"))
}

func TestAStackStaysOutdatedThoughItFallsAsleepDuringASurvey(t *testing.T) {
	t.Parallel()
	c := startUpdatableWith(t, harness.Options{Nodes: 1, Faults: true, NodeFlags: []string{"--renew-within", "200s"}})
	c.Deploy("hello", harness.NodeApp(t, nil), "--idle", "1h")
	update(t, runtimeFiles(t)[2:], c.Nodes...)
	c.Eventually("a survey has found it", func() bool { return c.Status("hello").Outdated })
	requireVisit(t, c, "hello", "", counters{1, 1, 1}) // which puts its renewal off

	survey := c.Arm(c.Nodes[0], "survey.peeked@hello", "wait")
	survey.Await()
	c.Sleep("hello")
	next := c.Arm(c.Nodes[0], "survey.peeked", "wait")
	survey.Release()
	next.Await()
	require.True(t, c.Status("hello").Outdated)
}

func TestAVisitPutsOffASleepersRenewalHoweverLateItComes(t *testing.T) {
	t.Parallel()
	const lull = 4 * time.Second
	c := startUpdatableWith(t, harness.Options{Nodes: 1, Faults: true, NodeFlags: []string{"--renew-within", (2 * lull).String()}})
	c.Deploy("hello", harness.NodeApp(t, nil), "--idle", "1h")
	requireVisit(t, c, "hello", "", counters{1, 1, 1})
	c.Sleep("hello")
	held := c.Arm(c.Nodes[0], "survey.peeked", "wait")
	held.Await()
	goOnTo := func(step string) {
		next := c.Arm(c.Nodes[0], step, "wait")
		held.Release()
		next.Await()
		held = next
	}
	update(t, runtimeFiles(t)[2:], c.Nodes...)
	goOnTo("renewal.due")
	time.Sleep(lull) // as other stacks' renewals would take

	visited := time.Now().Truncate(time.Second)
	requireVisit(t, c, "hello", "image", counters{2, 2, 2})
	c.Sleep("hello")
	goOnTo("renewal.woken")
	require.GreaterOrEqual(t, time.Since(visited), lull)

	c.GetPatiently(c.Live(), "hello", "/")
	goOnTo("survey.peeked")
	requireVisit(t, c, "hello", "", counters{4, 4, 4})
}

func TestAVisitorWhoMeetsASleepersRenewalGetsTheOldImage(t *testing.T) {
	t.Parallel()
	files := runtimeFiles(t)
	for name, test := range map[string]struct {
		updated []string
		server  string
	}{
		"the app alone, which is connected": {files[1:2], `require("net").connect(6379, "127.0.0.1")`},
		"all three parts":                   {files[:1], ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startUpdatableWith(t, harness.Options{Nodes: 1, NodeFlags: []string{"--renew-within", "2s"}})
			c.Deploy("hello", harness.Folder(t, map[string]string{"Procfile": "web: sh boot.sh", "boot.sh": waitingBoot, "server.js": loneServer + "\n" + test.server}), "--idle", "1h")
			visit := func(want string) {
				reply := c.GetPatiently(c.Live(), "hello", "/")
				require.Equal(t, [2]any{http.StatusOK, want}, [2]any{reply.Status, reply.Body})
			}
			visit("1")
			c.Tidewell("redis", "hello", "SET", "hold", "wait")
			c.Sleep("hello")
			update(t, test.updated, c.Nodes...)
			c.Eventually("a successor waits", func() bool { return strings.Contains(commandLines(c, "hello"), "boot.sh") })
			visit("2")
			c.Tidewell("redis", "hello", "DEL", "hold")
			awaitRenewed(t, c, "hello")
			visit("1")
			c.Eventually("the predecessor has gone", func() bool { return !runsFormerFiles(t, c, "hello") })
		})
	}
}

func TestASleeperThatCannotRunTwiceIsStoppedForItsRenewal(t *testing.T) {
	t.Parallel()
	c := startUpdatableWith(t, harness.Options{Nodes: 1, NodeFlags: []string{"--renew-within", "2s"}})
	c.Deploy("lone", harness.Folder(t, map[string]string{"Procfile": "web: node server.js", "server.js": `const cache = require("net").connect(6379, "127.0.0.1")
cache.write("client list\r\nclient setname lone\r\n")
cache.once("data", clients => {
	if (clients.includes("name=lone")) process.exit(1)
	require("http").createServer((req, res) => res.end()).listen(process.env.PORT)
})`}), "--idle", "1h")
	c.Sleep("lone")
	update(t, runtimeFiles(t)[1:2], c.Nodes...)
	awaitRenewed(t, c, "lone")
	log, err := os.ReadFile(c.Nodes[0].LogPath())
	require.NoError(t, err)
	require.Contains(t, string(log), "stack was not renewed", "its successor must have met it")
}

func TestASleeperThatIsConnectedToAnOutdatedServerStillStopsForItsRenewal(t *testing.T) {
	t.Parallel()
	c := startUpdatableWith(t, harness.Options{Nodes: 1, NodeFlags: []string{"--renew-within", "2s"}})
	c.Deploy("hello", waitingApp(t), "--idle", "1h")
	requireVisit(t, c, "hello", "", counters{1, 1, 1})
	c.Tidewell("redis", "hello", "SET", "hold", "wait")
	c.Sleep("hello")
	update(t, runtimeFiles(t)[:1], c.Nodes...)
	c.Eventually("a boot waits", func() bool { return strings.Contains(commandLines(c, "hello"), "boot.sh") })
	reply := c.Get(c.Live(), "hello", "/")
	known.Bug(t, "roll-holds-busy-apps", func(t known.T) { require.Equal(t, http.StatusOK, reply.Status) })
}
