package faults

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// crashes kills one stack's home at step after step. Each time, every node is given
// images that were valid once.
type crashes struct {
	*tenant
	oldImages string
	// elsewhere keeps the killed node away until another has served the stack.
	elsewhere bool
}

// eachStep runs a subtest for each step. Each begins with the stack awake from its
// images, and with a write that those images lack.
func eachStep(t *testing.T, elsewhere bool, steps []string, crash func(k *crashes, home *dev.Node, step string)) {
	t.Parallel()
	c := startCluster(t)
	k := &crashes{tenant: deployTenant(t, c, "tally", c.Nodes[0]), elsewhere: elsewhere}
	for _, step := range steps {
		ok := t.Run(step, func(t *testing.T) {
			k.in(t)
			k.sleep()
			k.oldImages = k.keepImages()
			k.writeAndRead(k.Live())
			crash(k, k.owner(), step)
		})
		require.True(t, ok, "later steps build on this one")
	}
}

// keepImages returns a copy of the sleeping stack's images.
func (a *tenant) keepImages() string {
	a.awaitStandby()
	return a.copyImages(a.owner())
}

func (a *tenant) copyImages(n *dev.Node) string {
	kept := harness.TempDir(a.t)
	// Compaction may take a file away in mid-copy.
	a.Eventually("the images are copied", func() bool {
		return os.RemoveAll(kept) == nil && os.CopyFS(kept, os.DirFS(a.imageDir(n))) == nil
	})
	return kept
}

// recoverFrom waits for the trap to kill the node, and returns the stack's next view.
func (k *crashes) recoverFrom(trap *harness.Trap, home *dev.Node) view {
	k.t.Helper()
	trap.Await()
	<-home.Exited()
	for _, n := range k.Nodes {
		copyTree(k.t, k.oldImages, k.imageDir(n))
	}
	if k.elsewhere {
		defer k.Restart(home)
	} else {
		k.Restart(home)
	}
	got := k.read(k.Live())
	k.writeAndRead(k.Live())
	return got
}

func (a *tenant) beginSleep(via *dev.Node) func() error {
	api, ctx := a.API(via), a.Context()
	return inBackground(func() error { return api.Sleep(ctx, a.name) })
}

// sleepInto is beginSleep that returns once the trap has fired. A sleep that ends short of it says why.
func (a *tenant) sleepInto(trap *harness.Trap, via *dev.Node) func() error {
	a.t.Helper()
	slept, result := a.beginSleep(via), make(chan error, 1)
	go func() { result <- slept() }()
	a.Eventually("the sleep of "+a.name+" reaches its step", func() bool { return len(result) > 0 || trap.Fired() })
	if !trap.Fired() {
		require.FailNow(a.t, "the sleep ended before its step", "%s: %v", a.name, <-result)
	}
	return func() error { return <-result }
}

func (a *tenant) beginWrite(via *dev.Node) func() outcome {
	return inBackground(func() outcome { return a.tryWrite(via, 16) })
}

func killInSleep(k *crashes, home *dev.Node, step string) {
	before := k.read(home)
	trap, slept := k.Arm(home, step, "kill"), k.beginSleep(home)
	require.Error(k.t, slept())
	after := k.recoverFrom(trap, home)
	switch {
	case step == "sleep.sealed" && !k.elsewhere:
		require.Equal(k.t, before, after, "a committed seal loses nothing")
	case step != "sleep.sealed" && step != "sleep.proposed":
		require.NotEqual(k.t, before.Boot, after.Boot)
		require.Zero(k.t, after.Cache)
	}
}

func killInWake(k *crashes, home *dev.Node, step string) {
	k.sleep()
	if slices.Contains(bootSteps, step) {
		k.awaitStandby()
		for _, n := range k.Nodes {
			k.removeImages(n)
		}
	}
	trap := k.Arm(home, step, "kill")
	k.tryWrite(home, 16)
	k.recoverFrom(trap, home)
}

func killInDeploy(k *crashes, home *dev.Node, step string) {
	before := k.read(home)
	trap := k.Arm(home, step, "kill")
	calledHome := k.Live() == home
	deploy := k.Command("deploy", k.name, tallyFolder(k.t), "-e", "LABEL="+step)
	output, err := deploy.CombinedOutput()
	after := k.recoverFrom(trap, home)
	require.Equal(k.t, step == "deploy.committed" && !calledHome, err == nil, "%s", output)
	if step == "deploy.committed" {
		require.Equal(k.t, step, after.Label)
	} else {
		require.Equal(k.t, before.Label, after.Label)
	}
}

// killAfterRace lets a write meet a sleep at the step, and kills the node once it is acknowledged.
func killAfterRace(k *crashes, home *dev.Node, step string) {
	before := k.read(home)
	held, met := k.Arm(home, step, "wait"), k.Arm(home, "request.meets-sleep", "wait")
	slept := k.sleepInto(held, home)
	raced := k.beginWrite(home)
	if slices.Index(sleepSteps, step) >= slices.Index(sleepSteps, "sleep.saved") {
		k.oldImages = k.copyImages(home) // the very images that the request makes stale
	}
	met.Await()
	met.Release()
	held.Release()
	if raced() != acknowledged {
		k.write(home) // it was held for too long
	}
	sealed := slices.Index(sleepSteps, step) >= slices.Index(sleepSteps, "sleep.sealing")
	require.Equal(k.t, sealed, slept() == nil, "a request cancels a sleep until the seal is proposed")
	require.Equal(k.t, before.Boot, k.read(home).Boot)

	trap := k.Arm(home, "sleep.freezing", "kill")
	require.Error(k.t, k.beginSleep(home)())
	require.Zero(k.t, k.recoverFrom(trap, home).Cache)
}

// These two take the steps at which the log's word on the images changes. The long tests take every step.
func TestKillInASleep(t *testing.T) {
	eachStep(t, false, []string{"sleep.saved", "sleep.proposed", "sleep.sealed"}, killInSleep)
}

func TestKillInAWake(t *testing.T) {
	eachStep(t, false, []string{"wake.claiming", "wake.claimed", "resume.db"}, killInWake)
}

func TestKillAtEachStepOfADeploy(t *testing.T) { eachStep(t, false, deploySteps, killInDeploy) }

func TestKillAfterARequestRacedTheSeal(t *testing.T) {
	eachStep(t, false, []string{"sleep.saved", "sleep.proposed"}, killAfterRace)
}

// The log names the current images. Older ones must not pass for them, even under their names.
func TestOlderImageInPlaceOfTheCurrent(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := deployTenant(t, c, "tally", c.Nodes[0])
	for _, parts := range [][]app.Part{app.Parts, {app.DB, app.Cache}} {
		a.sleep()
		old := a.keepImages()
		a.writeAndRead(c.Nodes[1])
		a.sleep()
		holders := []*dev.Node{a.awaitStandby(), a.owner()}
		c.Kill()
		for _, n := range holders {
			for _, part := range parts {
				a.disguise(filepath.Join(old, string(part)), filepath.Join(a.imageDir(n), string(part)))
			}
		}
		c.Restart(c.Nodes...)
		a.read(c.Nodes[1])
		for _, part := range parts {
			require.EqualValues(t, "cold", c.Status(a.name).Details[part].Origin, part)
		}
		a.write(c.Nodes[1])
	}
}

// disguise copies the image in from into to, and over each image that is there.
func (a *tenant) disguise(from, to string) {
	for _, suffix := range []string{"*.image", "*.hot"} {
		content, err := os.ReadFile(glob(a.t, from, suffix)[0])
		require.NoError(a.t, err)
		for _, path := range glob(a.t, to, suffix) {
			require.NoError(a.t, os.WriteFile(path, content, 0o600))
		}
	}
	copyTree(a.t, from, to)
}
