package compat

import (
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
	"tidewell/test/harness"
)

// Each server answers with the time in milliseconds, as its runtime counts it from another clock.
func TestDerivedClocksTellTheTimeAfterAWake(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	for name, command := range map[string]string{"erlang": "escript server.escript", "node": "node server.js"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const asleep, roundingMs = 500 * time.Millisecond, 10
			dir := source(t, "clocks")
			harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: " + command + "\n"})
			d := deploy(t, c, name, dir)
			for range 2 {
				d.sleep()
				time.Sleep(asleep)
				before := time.Now().UnixMilli()
				told, err := strconv.ParseInt(d.wake("/").Body, 10, 64)
				require.NoError(t, err)
				require.GreaterOrEqual(t, told, before-roundingMs)
				require.LessOrEqual(t, told, time.Now().UnixMilli()+roundingMs)
			}
		})
	}
}

// timerServers answer with a reading. Their timers run every 50 s and every second, at a fixed rate if the runtime offers that.
var timerServers = map[string]string{
	"node": "node server.js", "go": "./server", "java": "java Server.java", "plain-java": "env -u JAVA_TOOL_OPTIONS java Server.java",
	"gunicorn": "/usr/bin/gunicorn --bind 0.0.0.0:$PORT server:app", "watchdog": "python3 watchdog.py", "puma": "puma --workers 1 --port $PORT",
}

func timerServer(t *testing.T, name string) (dir string) {
	dir = source(t, "timers")
	if name == "go" {
		run(t, ".", "env", "CGO_ENABLED=0", "go", "build", "-o", dir+"/server", "./testdata/timers")
	}
	harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: " + timerServers[name] + "\n"})
	return dir
}

const month = 30 * 24 * time.Hour

func startOversleeping(t *testing.T) *harness.Cluster {
	return harness.Start(t, harness.Options{Nodes: 1, Faults: true, Env: []string{"TIDEWELL_OVERSLEPT=" + month.String()}})
}

// reading is a server's monotonic clock, and the runs of its two timers.
type reading struct{ seconds, slow, fast int }

func readingOf(t *testing.T, reply harness.Reply) (r reading) {
	_, err := fmt.Sscan(reply.Body, &r.seconds, &r.slow, &r.fast)
	require.NoError(t, err, reply.Body)
	return r
}

// sleepForMonths wants so much of each sleep counted, and the fast timer to make up for at most so many ticks.
func sleepForMonths(t *testing.T, c *harness.Cluster, name string, counted time.Duration, mostTicks int) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		d := deploy(t, c, name, timerServer(t, name))
		defer showLogsOnFailure(t, d.Cluster, name)
		ticksPast := func(ticks int) (r reading) {
			d.Eventually("the fast timer ticks", func() bool { r = readingOf(t, d.get("/")); return r.fast > ticks })
			return r
		}
		began, before := time.Now(), ticksPast(0)
		for range 2 {
			d.sleep()
			asked := time.Now()
			reply := d.wake("/")
			if took := time.Since(asked); name == "java" {
				known.Race(t, "jvm-chores-slow-first-wake", func(t known.T) { require.Less(t, took, 500*time.Millisecond) })
			}
			after, later := readingOf(t, reply), ticksPast(before.fast+mostTicks)
			awake := int(time.Since(began).Seconds()) + 1
			require.GreaterOrEqual(t, after.seconds-before.seconds, int(counted.Seconds()))
			require.LessOrEqual(t, after.seconds-before.seconds, int(counted.Seconds())+awake)
			require.Greater(t, after.slow, before.slow, "a timer that was due ran after the request: %s", reply.Header.Get("Server-Timing"))
			require.Greater(t, later.slow, before.slow, "the worker was replaced")
			require.LessOrEqual(t, later.fast-before.fast, mostTicks+awake, "it made up for the sleep")
			before = later
		}
	})
}

func TestAMonthAsleepCountsAndIsNotReplayed(t *testing.T) {
	t.Parallel()
	c := startOversleeping(t)
	for _, name := range []string{"node", "go", "gunicorn", "watchdog", "java"} {
		sleepForMonths(t, c, name, month, 1)
	}
}

// A loop that keeps its own deadline makes up for a sleep, as it does for SIGSTOP on plain Linux. The kernel's timer must not.
func TestFixedRateTimersGoOnAndOnlyALoopMakesUpForASleep(t *testing.T) {
	t.Parallel()
	const period, asleep = 20 * time.Millisecond, 2 * time.Second
	d := deploy(t, harness.Start(t, harness.Options{Nodes: 1}), "ticker", source(t, "ticker"))
	var before, after, later map[string]int
	start := time.Now()
	d.get("/").JSON(t, &before)
	d.sleep()
	time.Sleep(asleep)
	d.wake("/").JSON(t, &after)
	for name, skipped := range map[string]time.Duration{"timerfd": asleep, "loop": 0} {
		d.Eventually(name+" ticks again", func() bool {
			d.get("/").JSON(t, &later)
			return later[name] > after[name]+2
		})
		// Half the sleep is slack for ticks that were due, but not counted yet, at the start.
		require.Less(t, time.Duration(later[name]-before[name])*period, time.Since(start)-skipped+asleep/2, "%s has too many ticks", name)
	}
}

func TestNodeCollectsItsIdleHeapAfterAWakeAndNotInIt(t *testing.T) {
	t.Parallel()
	dir := source(t, "timers")
	harness.WriteFiles(t, dir, map[string]string{"Procfile": "web: node collections.js\n"})
	d := deploy(t, startOversleeping(t), "collections", dir)
	d.sleep()
	woken := time.Now()
	d.wake("/")
	var collected time.Time
	d.Eventually("V8 collects", func() bool {
		millis, err := strconv.ParseInt(d.get("/").Body, 10, 64)
		require.NoError(t, err)
		collected = time.UnixMilli(millis)
		return collected.After(woken)
	})
	require.Greater(t, collected.Sub(woken), 7*time.Second)
}

func TestIdleTimeoutsThatPassInASleepFailNoRequest(t *testing.T) {
	t.Parallel()
	server, err := os.ReadFile("testdata/timers/pools.js")
	require.NoError(t, err)
	dir := harness.NodeApp(t, map[string]string{"server.js": string(server), "Procfile": "web: node server.js\n"})
	d := deploy(t, harness.Start(t, harness.Options{Nodes: 1}), "pools", dir)
	defer showLogsOnFailure(t, d.Cluster, d.name)
	session := d.get("/").Body
	d.sleep()
	time.Sleep(5 * time.Second) // longer than each of its timeouts
	require.Equal(t, session, d.wake("/").Body)
}
