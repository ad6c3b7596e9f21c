//go:build long

package compat

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestAMonthAsleepInHeavyRuntimes(t *testing.T) {
	t.Parallel()
	c := startOversleeping(t)
	sleepForMonths(t, c, "puma", month, 1)
	sleepForMonths(t, c, "plain-java", time.Hour, 3600)
}

func TestPumaKeepsItsWorkersWhicheverReleaseBootedIt(t *testing.T) {
	t.Parallel()
	const workerTimeout = 7 * time.Second
	dir := harness.TempDir(t)
	harness.WriteFiles(t, dir, map[string]string{
		"Procfile": "web: puma -C puma.rb --port $PORT\n", "puma.rb": "workers 3\nworker_timeout 7\n",
		"config.ru": `run ->(_) { [200, {}, [File.read("/proc/#{Process.ppid}/task/#{Process.ppid}/children").split.sort.join(" ")]] }`,
	})
	c := harness.Start(t, harness.Options{Nodes: 1, Binary: harness.BinaryAt(t, "193cba1")})
	earlier := deploy(t, c, "earlier", dir)
	earlier.sleep()
	c.Nodes[0].Argv[0] = harness.Binary(t, false)
	c.Restart(c.Nodes[0])
	require.Equal(t, "image", earlier.GetPatiently(c.Live(), earlier.name, "/").Wake())
	for _, d := range []deployed{earlier, deploy(t, c, "current", dir)} {
		var workers string
		d.Eventually("it has forked", func() bool { workers = d.get("/").Body; return len(strings.Fields(workers)) == 3 })
		d.sleep()
		time.Sleep(workerTimeout + time.Second)
		require.Equal(t, workers, d.wake("/").Body, d.name)
		time.Sleep(watchdogRound)
		require.Equal(t, workers, d.get("/").Body, d.name)
	}
}
