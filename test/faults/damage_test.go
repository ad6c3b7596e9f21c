package faults

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

type damage struct {
	name string
	do   func(a *tenant, n *dev.Node)
}

func flipAt(offset int, path ...string) func(*tenant, *dev.Node) {
	return func(a *tenant, n *dev.Node) {
		flipBits(a.t, filepath.Join(a.replicaDir(n), filepath.Join(path...)), func([]byte) []int { return []int{offset} })
	}
}

func remove(path ...string) func(*tenant, *dev.Node) {
	return func(a *tenant, n *dev.Node) {
		require.NoError(a.t, os.RemoveAll(glob(a.t, a.replicaDir(n), filepath.Join(path...))[0]))
	}
}

var damages = []damage{
	{"log", flipAt(60<<10+20, "log")},
	{"state", flipAt(100, "machine", "state")},
	{"volume-blocks", func(a *tenant, n *dev.Node) {
		require.Positive(a.t, flipBits(a.t, glob(a.t, a.machineDir(n), "db", "blocks.*")[0], inBallast))
	}},
}

// healEach damages a sleeping stack's replica in each way, on its home or on a follower.
func healEach(t *testing.T, onHome bool, damages []damage) {
	t.Parallel()
	c := startCluster(t)
	a := deployTenant(t, c, "tally", c.Nodes[0])
	a.loadBallast()
	for _, damage := range damages {
		ok := t.Run(damage.name, func(t *testing.T) {
			a.in(t)
			a.sleep()
			a.awaitRest(c.Nodes...)
			victim := a.owner()
			if !onHome {
				victim = c.Others(victim)[0]
			}
			victim.Kill()
			damage.do(a, victim)
			a.Restart(victim)

			a.writeAndRead(victim)
			a.sleep()
			a.awaitRest(c.Nodes...)
			a.proveReplica(victim)
			a.ballast(victim)
		})
		require.True(t, ok, "later steps build on this one")
	}
}

func TestDamagedReplicaOnTheHome(t *testing.T) { healEach(t, true, damages) }

// changeDisk moves a node to a file system of its own, made by mount(8) from the arguments.
func changeDisk(t *testing.T, c *harness.Cluster, n *dev.Node, mountArgs ...string) {
	n.Kill()
	content := n.Dir + ".moved"
	require.NoError(t, os.Rename(n.Dir, content))
	require.NoError(t, os.Mkdir(n.Dir, 0o700))
	run(t, "mount", append(mountArgs, n.Dir)...)
	t.Cleanup(func() {
		n.Kill()
		require.NoError(t, unix.Unmount(n.Dir, unix.MNT_DETACH))
	})
	copyTree(t, content, n.Dir)
	c.Restart(n)
}

// fill takes all the space that is free.
func fill(t *testing.T, filler string) {
	file, err := os.OpenFile(filler, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer file.Close()
	for zeros := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(zeros)
	}
	require.ErrorIs(t, err, unix.ENOSPC)
}

func fullDisk(t *testing.T, onHome bool) {
	t.Parallel()
	c := startCluster(t)
	full, via := c.Nodes[0], c.Nodes[1]
	changeDisk(t, c, full, "-t", "tmpfs", "-o", "size=400m", "tmpfs")
	filler := filepath.Join(full.Dir, "filler")
	home := via
	if onHome {
		home = full
	}
	a := deployTenant(t, c, "tally", home)

	// Enough to outgrow the space that the log and the volume have in hand.
	const writes, writeBytes = 12, 2 << 20
	for range writes {
		c.Eventually("a large write is taken", func() bool {
			fill(t, filler)
			return a.tryWrite(via, writeBytes) == acknowledged
		})
	}
	require.True(t, logged(full, "no space left"))
	before := a.writeAndRead(full)
	a.sleep()
	require.Equal(t, before, a.read(full))

	require.NoError(t, os.Remove(filler))
	a.sleep()
	a.awaitRest(c.Nodes...)
	a.proveReplica(full)
}

func TestFullDiskOnTheHome(t *testing.T) { fullDisk(t, true) }

// The log has room in hand, so the claim would commit. The first write to fail would then take the spent images with it.
func TestALoneNodeWhoseDiskIsFullKeepsItsSleepersImages(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true})
	n := c.Nodes[0]
	giveOwnDisk(t, c, n)
	a := deployTenant(t, c, "sleeper", n)
	before := a.read(n)
	a.sleep()
	epoch := c.Status("sleeper").Epoch

	filler := filepath.Join(n.Dir, "filler")
	fill(t, filler)
	for range 1000 { // the blocks that only a folder can still get
		_, _ = os.MkdirTemp(n.Dir, "filler")
	}
	refused, err := harness.Send(t.Context(), n, http.MethodGet, "sleeper", "/", "")
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, refused.Status)
	require.Equal(t, epoch, c.Status("sleeper").Epoch)
	require.NoError(t, os.Remove(filler))
	require.Equal(t, before, a.read(n), "its memory and its cache are kept")
}

func giveOwnDisk(t *testing.T, c *harness.Cluster, n *dev.Node) {
	device := filepath.Join(harness.TempDir(t), "disk")
	run(t, "mkfs.ext4", "-q", device, "1G")
	changeDisk(t, c, n, "-o", "loop", device)
}

func TestPrepareRebootReportsAStackWhoseStateCannotBeRead(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	home := c.Nodes[0]
	a := deployTenant(t, c, "tally", home)
	a.sleep()
	a.awaitRest(home)
	home.Kill()
	state := filepath.Join(a.machineDir(home), "state")
	require.NoError(t, errors.Join(os.Remove(state), os.Mkdir(state, 0o700)))
	c.Restart(home)
	require.Contains(t, c.Refused("prepare-reboot", home.Name), "stop tally")
}
