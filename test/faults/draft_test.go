package faults

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// startSweeping starts a cluster whose nodes soon remove the drafts that nothing uses.
func startSweeping(t *testing.T, nodes int) *harness.Cluster {
	return harness.Start(t, harness.Options{Faults: true, Nodes: nodes, Env: []string{"TIDEWELL_AT_MOST_SWEEP=300ms", "TIDEWELL_AT_MOST_DRAFT=3s"}})
}

func (a *tenant) drafts(n *dev.Node) []string {
	marks, _ := filepath.Glob(filepath.Join(a.imageDir(n), "*", "*.draft"))
	return marks
}

// awaitNoLitter waits until no node has a draft, or any file in a folder without an image.
func (a *tenant) awaitNoLitter() {
	a.t.Helper()
	a.Eventually("no draft is left", func() bool {
		return !slices.ContainsFunc(a.Nodes, func(n *dev.Node) bool {
			return len(a.drafts(n)) > 0 || slices.ContainsFunc(app.Parts, func(part app.Part) bool {
				files, _ := os.ReadDir(filepath.Join(a.imageDir(n), string(part)))
				return len(files) > 0 && !slices.ContainsFunc(files, func(f os.DirEntry) bool { return strings.HasSuffix(f.Name(), ".image") })
			})
		})
	})
}

func (a *tenant) beginMove(to *dev.Node) func() error {
	api, ctx := a.API(to), a.Context()
	return inBackground(func() error { return api.Move(ctx, a.name, to.Name) })
}

func TestAStackServesWhileItsMemoryIsSentAhead(t *testing.T) {
	t.Parallel()
	c := startSweeping(t, 4)
	a := deployTenant(t, c, "tally", c.Nodes[0])
	a.loadBallast()
	boot := a.read(c.Live()).Boot
	replica := func(home *dev.Node) *dev.Node {
		return c.Node(slices.DeleteFunc(c.Status(a.name).Replicas, func(name string) bool { return name == home.Name })[0])
	}
	for _, leave := range []string{"stop", "move", "drain"} {
		home := a.owner()
		other, sent := replica(home), c.Arm(home, "draft.sent", "wait")
		left := func() error { <-home.Exited(); c.Restart(home); return nil }
		switch leave {
		case "stop":
			home.Signal(syscall.SIGTERM)
		case "move":
			left = a.beginMove(other)
		case "drain":
			left = inBackground(c.Command("drain", home.Name).Run)
		}
		sent.Await()
		require.True(t, slices.ContainsFunc(c.Others(home), func(n *dev.Node) bool { return len(a.drafts(n)) > 0 }), leave)
		want := a.writeAndRead(other) // which the draft lacks
		require.Equal(t, home, a.owner(), leave)

		saved, met := c.Arm(home, "sleep.saved", "wait"), c.Arm(home, "request.meets-sleep", "wait")
		sent.Release()
		saved.Await()
		held := a.beginRead(other)
		met.Await()
		met.Release()
		saved.Release()
		got, answered := held()
		require.NoError(t, left(), leave)
		require.True(t, answered, leave)
		require.Equal(t, want, got, leave)
		require.Equal(t, boot, got.Boot, leave)
		require.NotEqual(t, home, a.owner(), leave)
		require.True(t, leave != "move" || a.owner() == other)
		require.Equal(t, map[app.Part]string{app.Web: "whole", app.DB: "whole", app.Cache: "whole"}, a.ballast(other), leave)
	}
	a.sleep()
	a.awaitNoLitter()
}

func TestKillInADraft(t *testing.T) {
	t.Parallel()
	c := startSweeping(t, 3)
	a := deployTenant(t, c, "tally", c.Nodes[0])
	for _, step := range []string{"draft.stored", "draft.sent", "sleep.saved", "draft.completed"} {
		home := a.owner()
		before, trap := a.writeAndRead(home), c.Arm(home, step, "kill")
		home.Signal(syscall.SIGTERM)
		trap.Await()
		<-home.Exited()
		after := a.read(c.Live())
		if step == "draft.completed" {
			require.Equal(t, before, after, "the standby has it all")
		} else {
			require.NotEqual(t, before.Boot, after.Boot, "%s: a draft never runs", step)
			require.Zero(t, after.Cache, step)
		}
		c.Restart(home)
		a.sleep()
		a.awaitNoLitter()
	}
}

func TestAStackOutlivesTheTakerOfItsDraft(t *testing.T) {
	t.Parallel()
	c := startSweeping(t, 3)
	a := deployTenant(t, c, "tally", c.Nodes[0])
	home, to := c.Nodes[0], c.Nodes[1]
	before, trap := a.writeAndRead(home), c.Arm(to, "draft.received", "kill")
	moved := inBackground(func() error { return c.API(home).Move(c.Context(), a.name, to.Name) })
	trap.Await()
	require.Error(t, moved())
	require.Equal(t, before, a.read(home))
	c.Restart(to)
	a.sleep()
	a.awaitNoLitter()
}

func TestAMoveThatIsCalledOffLeavesNoDraft(t *testing.T) {
	t.Parallel()
	c := startSweeping(t, 3)
	a := deployTenant(t, c, "tally", c.Nodes[0])
	home := c.Nodes[0]
	before, sent := a.writeAndRead(home), c.Arm(home, "draft.sent", "wait")
	move := c.Command("move", a.name, c.Nodes[1].Name)
	require.NoError(t, move.Start())
	sent.Await()
	require.NotEmpty(t, a.drafts(home))
	require.NoError(t, move.Process.Kill())
	_ = move.Wait()
	a.awaitNoLitter()
	sent.Release()
	require.Equal(t, before, a.read(home))
	require.Equal(t, home, a.owner())
	a.sleep()
	require.Equal(t, before, a.read(home))
}

func TestAProgramThatOutrunsItsDraftsStillMoves(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Deploy("churn", harness.Folder(t, map[string]string{"Procfile": "web: node server.js", "server.js": `
const heap = new Uint32Array(16 << 20); let round = 0
setInterval(() => heap.fill(++round), 1)
require("http").createServer((req, res) => res.end(heap.every(word => word == round) ? String(round) : "torn")).listen(process.env.PORT)`}), "--node", c.Nodes[0].Name)
	var before, after int
	c.GetPatiently(c.Live(), "churn", "/").JSON(t, &before)
	c.Tidewell("move", "churn", c.Nodes[1].Name)
	reply := c.GetPatiently(c.Live(), "churn", "/")
	reply.JSON(t, &after)
	require.Equal(t, "image", reply.Wake())
	require.GreaterOrEqual(t, after, before)
	require.Equal(t, c.Nodes[1], c.Owner("churn"))
}

func TestAFormerHomeGivesBackTheRoomOfItsDrafts(t *testing.T) {
	t.Parallel()
	const heapBytes = 96 << 20 // so that the last round is too large to be copied beside the tear-down
	c := startSweeping(t, 3)
	home, to := c.Nodes[0], c.Nodes[1]
	c.Deploy("churn", harness.Folder(t, map[string]string{"Procfile": "web: node server.js", "server.js": `
const crypto = require("crypto"), heap = crypto.randomFillSync(new Uint32Array(24 << 20))
const change = mask => { for (let page = 0; page < 24 << 10; page++) if (page % 16) heap[page << 10] ^= mask }
let mask = 0
setInterval(() => { const next = crypto.randomInt(1 << 30); change(mask ^ next); mask = next }, 5)
require("http").createServer((req, res) => {
  change(mask); mask = 0
  res.end(JSON.stringify(crypto.createHash("sha1").update(heap).digest("hex")))
}).listen(process.env.PORT)`}), "--node", home.Name)
	var before, after string
	c.GetPatiently(home, "churn", "/").JSON(t, &before)
	home.Signal(syscall.SIGTERM)
	<-home.Exited()
	c.GetPatiently(to, "churn", "/") // it stays awake there, so no copy comes back
	c.Restart(home)

	c.Eventually("the former home has the heap only once", func() bool {
		layers, _ := filepath.Glob(filepath.Join(home.Dir, "images", "churn*", string(app.Web), "*.layer"))
		var bytes int64
		for _, layer := range layers {
			if info, err := os.Stat(layer); err == nil {
				bytes += info.Size()
			}
		}
		return heapBytes <= bytes && bytes < heapBytes*3/2
	})
	c.Tidewell("move", "churn", home.Name)
	c.GetPatiently(home, "churn", "/").JSON(t, &after)
	require.Equal(t, before, after)
}
