// Package compat sleeps and wakes ordinary programs through the real CLI and
// proxy. The light ones go through a few cycles by default; the long tag runs
// all of them for a hundred, and adds sleeps of minutes.
package compat

import (
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

var trace = flag.Bool("phases", false, "log the phases of every wake")

func TestMain(m *testing.M) { harness.Main(m) }

// watchdogRound is longer than a server takes to check on its workers after a wake: 5 s for puma.
const watchdogRound = 7 * time.Second

// program is an app under test.
type program struct {
	name string
	// deploy deploys it, and returns its use.
	deploy func(t *testing.T, c *harness.Cluster, name string) use
}

// use makes a user's next visit through send, and checks what comes back.
type use func(send sender)

// sender makes one request, which must succeed.
type sender func(method, path, body string, header ...string) harness.Reply

// bothWays runs a test on a cluster that loads small parts whole, and on one that pages them as it would large ones.
func bothWays(t *testing.T, nodes int, test func(*testing.T, *harness.Cluster)) {
	for name, opts := range map[string]harness.Options{"whole": {Nodes: nodes}, "paged": {Nodes: nodes, Faults: true, Env: harness.Paged}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, harness.Start(t, opts))
		})
	}
}

// run installs or builds something for a test.
func run(t *testing.T, dir string, argv ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s\n%s", strings.Join(argv, " "), output)
}

// source returns a copy of a folder in testdata.
func source(t *testing.T, name string) string {
	t.Helper()
	dir := harness.TempDir(t)
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/"+name)))
	return dir
}

// showLogsOnFailure prints what the app and its neighbours wrote.
func showLogsOnFailure(t *testing.T, c *harness.Cluster, name string) {
	if t.Failed() {
		output, _ := c.Command("logs", name, "--lines", "100").CombinedOutput()
		t.Logf("logs of %s:\n%s", name, output)
	}
}

// tally is the record of one program's wakes.
type tally struct {
	waits      []time.Duration
	bytesRead  []int64
	coldStarts int
	failures   int
}

func percentile[T time.Duration | int64](values []T, p float64) T {
	return slices.Sorted(slices.Values(values))[int(math.Ceil(p*float64(len(values))))-1]
}

// row formats the tally as a line of a Markdown table.
func (r *tally) row(name string) string {
	millis := func(p float64) float64 { return percentile(r.waits, p).Seconds() * 1000 }
	return fmt.Sprintf("| %s | %d | %d | %d | %.0f | %.0f | %.1f |", name, len(r.waits), r.coldStarts, r.failures,
		millis(0.5), millis(0.99), float64(percentile(r.bytesRead, 0.5))/1e6)
}

// cycle deploys a program, then puts it to sleep and uses it again, so many times.
// Each wake enters through another node.
func cycle(t *testing.T, c *harness.Cluster, p program, cycles int, asleep time.Duration) {
	defer showLogsOnFailure(t, c, p.name)
	visit := p.deploy(t, c, p.name)
	var record tally
	var sleeping bool
	send := func(method, path, body string, header ...string) harness.Reply {
		start := time.Now()
		reply := request(t, c, len(record.waits), p.name, method, path, body, header...)
		if sleeping {
			sleeping = false
			record.waits = append(record.waits, time.Since(start))
			status := c.Status(p.name)
			record.bytesRead = append(record.bytesRead, 0)
			for _, part := range app.Parts {
				record.bytesRead[len(record.bytesRead)-1] += status.Details[part].BytesRead
			}
			if *trace {
				web := status.Details[app.Web]
				t.Logf("app: %d faults, %d KB; %s", web.Faults, web.BytesRead/1000, reply.Header.Values("Server-Timing"))
			}
			if reply.Status < 400 && !assert.Equal(t, "image", reply.Wake(), "wake %d: %+v", len(record.waits), status.Details) {
				record.coldStarts++
			}
		}
		if *trace {
			t.Logf("%s %s took %v", method, path, time.Since(start))
		}
		if reply.Status >= 400 {
			record.failures++
			t.Fatalf("%s %s after wake %d: %d %s", method, path, len(record.waits), reply.Status, reply.Body)
		}
		return reply
	}
	defer func() {
		if len(record.waits) > 0 {
			t.Log(record.row(p.name))
			t.Logf("its first wake took %v", record.waits[0])
		}
	}()
	visit(send)
	for range cycles {
		c.Tidewell("sleep", p.name)
		status := c.Status(p.name)
		require.Equal(t, app.Asleep, status.Parts[app.Web], "%+v", status.Details)
		require.Equal(t, app.Asleep, status.Parts[app.DB], "%+v", status.Details)
		c.Eventually("no process is left", func() bool { return len(harness.Processes(status.ID)) == 0 })
		time.Sleep(asleep)
		sleeping = true
		visit(send)
		time.Sleep(min(asleep, watchdogRound))
		visit(send)
	}
	c.Tidewell("sleep", p.name)
}
