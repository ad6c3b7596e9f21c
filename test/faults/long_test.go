//go:build long

package faults

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var wakeSteps = []string{
	"wake.claiming", "wake.claimed", "wake.spent.app", "resume.app",
	"wake.spent.cache", "resume.cache", "wake.spent.db", "resume.db",
}

// Each step gets a node of its own, which stops itself exactly there and later serves the stack again.
func TestDoubleActivationAlone(t *testing.T) {
	t.Parallel()
	for _, step := range append([]string{awake}, sleepSteps...) {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			old, twins := doubleActivation(t, []string{step})
			twins[0].proveReplica(old)
		})
	}
}

func TestTakeoverAtEachStepOfASleep(t *testing.T)  { eachStep(t, true, sleepSteps, killInSleep) }
func TestTakeoverAtEachStepOfADeploy(t *testing.T) { eachStep(t, true, deploySteps, killInDeploy) }

func TestTakeoverAtEachStepOfAWake(t *testing.T) {
	eachStep(t, true, slices.Concat(wakeSteps, bootSteps), killInWake)
}

func TestKillAtEachStepOfAWake(t *testing.T) {
	eachStep(t, false, slices.Concat(wakeSteps, bootSteps), killInWake)
}

func TestKillAtEachStepOfASleep(t *testing.T) { eachStep(t, false, sleepSteps, killInSleep) }
func TestFullDiskOnAFollower(t *testing.T)    { fullDisk(t, false) }

func TestKillAfterARaceAtEachStep(t *testing.T)     { eachStep(t, false, sleepSteps, killAfterRace) }
func TestTakeoverAfterARaceAtEachStep(t *testing.T) { eachStep(t, true, sleepSteps, killAfterRace) }

var losses = []damage{
	{"volume-checkpoint", flipAt(100, "machine", "db", "checkpoint")},
	{"no-log", remove("log")},
	{"no-state", remove("machine", "state")},
	{"no-blocks", remove("machine", "db", "blocks.*")},
	{"no-volume", remove("machine", "db")},
	{"no-folder", remove()},
}

func TestLostFilesOnTheHome(t *testing.T)        { healEach(t, true, losses) }
func TestDamagedReplicaOnAFollower(t *testing.T) { healEach(t, false, slices.Concat(damages, losses)) }

// The log has room in hand, so the home's claim would commit.
func TestSleepingStacksWakeElsewhereIfTheirHomeIsFull(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	full, via := c.Nodes[0], c.Nodes[1]
	giveOwnDisk(t, c, full)
	copied, alone := deployTenant(t, c, "copied", full), deployTenant(t, c, "alone", full)
	before := copied.read(via)
	for _, a := range []*tenant{copied, alone} {
		a.sleep()
		a.awaitStandby()
		a.awaitRest(c.Nodes...)
	}
	alone.removeImages(alone.awaitStandby())

	fill(t, filepath.Join(full.Dir, "filler"))
	for range 1000 { // the blocks that only a folder can still get
		_, _ = os.MkdirTemp(full.Dir, "filler")
	}
	require.Equal(t, before, copied.readSince(time.Now(), via), "its memory and its cache are kept")
	alone.readSince(time.Now(), via)
	for _, a := range []*tenant{copied, alone} {
		a.writeAndRead(via)
		require.NotEqual(t, full, a.owner())
	}
}

// The node lives and answers pings, but none of its writes ends.
func TestHungDiskOnTheHome(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	hung, via := c.Nodes[0], c.Nodes[1]
	giveOwnDisk(t, c, hung)
	running, sleeping, saving := deployTenant(t, c, "running", hung), deployTenant(t, c, "sleeping", hung), deployTenant(t, c, "saving", hung)
	sleeping.sleep()
	sleeping.awaitStandby()
	held := c.Arm(hung, "sleep.flushed", "wait")
	slept := saving.sleepInto(held, hung)

	thaw := sync.OnceValue(exec.Command("fsfreeze", "--unfreeze", hung.Dir).Run)
	run(t, "fsfreeze", "--freeze", hung.Dir)
	defer func() { _ = thaw() }()
	held.Release()
	stuck := running.beginWrite(via)
	sleeping.readSince(time.Now(), via) // perhaps by a boot: the home can spend the images without its own disk
	require.Equal(t, refused, saving.tryWrite(via, 16))
	require.Equal(t, unknown, stuck())
	for _, a := range []*tenant{running, sleeping, saving} {
		a.writeAndRead(via)
		require.NotEqual(t, hung, a.owner())
	}

	require.NoError(t, thaw())
	require.Error(t, slept())
	for _, a := range []*tenant{running, sleeping, saving} {
		a.writeAndRead(hung)
	}
	running.proveReplica(hung)
}
