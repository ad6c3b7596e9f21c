package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/store/statefile"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func writeFile(c *harness.Cluster, name string, mib int) {
	c.Tidewell("run", name, "--", "dd", "if=/dev/urandom", "of=/data/fill", "bs=1M", fmt.Sprint("count=", mib), "conv=fsync")
}

func awaitShort(c *harness.Cluster, name string, nodes ...string) {
	c.Eventually(fmt.Sprint("the short nodes are ", nodes), func() bool { return slices.Equal(c.Status(name).Short, nodes) })
}

func removeFillers(t *testing.T, n *dev.Node) {
	fillers, _ := filepath.Glob(filepath.Join(n.Dir, "filler*"))
	for _, filler := range fillers {
		require.NoError(t, os.Remove(filler))
	}
}

func TestAShortFollowerCostsNoWriteAndNoPoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home, short := c.Nodes[0], c.Nodes[1]
	changeDisk(t, c, short, "-t", "tmpfs", "-o", "size=1g", "tmpfs")
	a := deployTenant(t, c, "shop", home)
	a.write(home)
	a.sleep()
	before, err := c.API(home).History(c.Context(), "shop")
	require.NoError(t, err)

	leaveFree(t, short.Dir, 200<<20)
	awaitShort(c, "shop", short.Name)
	c.Eventually("the list of nodes shows it", func() bool {
		nodes, _ := c.API(home).Nodes(c.Context(), client.NodeQuery{})
		return slices.ContainsFunc(nodes, func(n client.Node) bool { return n.Name == short.Name && n.Short })
	})
	writeFile(c, "shop", 250)
	free, err := statefile.FreeBytes(short.Dir)
	require.NoError(t, err)
	require.Greater(t, free, int64(64<<20))
	require.False(t, logged(short, "no space left"))
	c.Tidewell("mark", "shop", "meanwhile")
	a.sleep()
	after, err := c.API(home).History(c.Context(), "shop")
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(after.Points, func(p client.Point) bool { return p.ID == before.Points[0].ID }))

	short.Kill()
	writeFile(c, "shop", 260)
	removeFillers(t, short)
	c.Restart(short)
	awaitShort(c, "shop")
	a.proveReplica(short)
}

func TestAShortHomeHandsOverAndItsReplicaMoves(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4})
	short, via := c.Nodes[0], c.Nodes[1]
	changeDisk(t, c, short, "-t", "tmpfs", "-o", "size=1g", "tmpfs")
	a := deployTenant(t, c, "shop", short)
	before := a.writeAndRead(via)

	leaveFree(t, short.Dir, 200<<20)
	c.Eventually("it has another home", func() bool {
		require.Equal(t, acknowledged, a.tryWrite(via, 16))
		return a.owner() != short
	})
	require.Equal(t, before.Boot, a.read(via).Boot)
	c.Eventually("its replica has moved", func() bool { return !slices.Contains(c.Status("shop").Replicas, short.Name) })
	require.Equal(t, before.Boot, a.writeAndRead(via).Boot)
}

func TestAHomeTooShortForTheImagesHandsOverByACleanStop(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	short, via := c.Nodes[0], c.Nodes[1]
	changeDisk(t, c, short, "-t", "tmpfs", "-o", "size=1g", "tmpfs")
	a := deployTenant(t, c, "shop", short)
	before := a.writeAndRead(via)
	c.Tidewell("psql", "shop", "--", "-c", "create table bulk (a uuid, b uuid, c uuid, d uuid)",
		"-c", "insert into bulk select gen_random_uuid(), gen_random_uuid(), gen_random_uuid(), gen_random_uuid() from generate_series(1, 1000000)", // fills its memory
		"-c", "checkpoint") // or pages that it has yet to write may take all the room, which is TestFullDiskOnTheHome's case

	leaveFree(t, short.Dir, 48<<20)
	c.Eventually("it has another home", func() bool { return a.owner() != short })
	require.True(t, logged(short, "could not be saved"))
	require.Equal(t, before.Cache, a.read(via).Cache)
	a.write(via)
}

func TestAShortHomeKeepsAnAppWhoseCacheDoesNotFit(t *testing.T) {
	leavesWithKeysThatDoNotFit(t, func(c *harness.Cluster, _ *dev.Node) {
		require.Contains(t, c.Refused("run", "shop", "--", "fallocate", "-l", "100M", "/data/fill"), "No space left on device")
	})
}

func leavesWithKeysThatDoNotFit(t *testing.T, lastStraw func(c *harness.Cluster, short *dev.Node)) {
	t.Parallel()
	c := startCluster(t)
	short, via := c.Nodes[0], c.Nodes[1]
	changeDisk(t, c, short, "-t", "tmpfs", "-o", "size=1g", "tmpfs")
	a := deployTenant(t, c, "shop", short)
	before := a.writeAndRead(via)
	const fill = "local t = {} for i = 1, 131072 do t[i] = struct.pack('I2I2I2I2', math.random(65535), math.random(65535), math.random(65535), math.random(65535)) end " +
		"local noise = table.concat(t) for i = 1, 200 do redis.call('SET', 'noise' .. i, noise) end" // 200 MiB that do not compress
	c.Tidewell("redis", "shop", "EVAL", fill, "0")

	leaveFree(t, short.Dir, 200<<20)
	c.Eventually("its images have not fitted", func() bool { return logged(short, "stays on a short disk") || a.owner() != short })
	require.Equal(t, before.Boot, a.writeAndRead(via).Boot)

	leaveFree(t, short.Dir, 80<<20)
	c.Eventually("its keys have not fitted", func() bool { return logged(short, "keys do not fit") || a.owner() != short })
	require.Equal(t, "2", c.Tidewell("redis", "shop", "EXISTS", "noise1", "noise200"))
	a.read(via)
	require.Equal(t, short, a.owner())

	lastStraw(c, short)
	c.Eventually("it has left", func() bool { return a.owner() != short })
	a.write(via)
	writeFile(c, "shop", 100)
	require.Equal(t, "2", c.Tidewell("redis", "shop", "EXISTS", "noise1", "noise200"))
	c.Eventually("its keys have left the node's memory", func() bool {
		left, _ := filepath.Glob(filepath.Join(short.Dir, "leaving-keys", "*"))
		return len(left) == 0
	})
	logs := c.Tidewell("logs", "shop")
	require.NotContains(t, logs, "its keys were given up")
	require.NotContains(t, logs, "an update of its node")
}

func TestASleepingStackLeavesAShortHomeWithItsImages(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	short, via := c.Nodes[0], c.Nodes[1]
	changeDisk(t, c, short, "-t", "tmpfs", "-o", "size=1g", "tmpfs")
	a := deployTenant(t, c, "shop", short)
	before := a.writeAndRead(via)
	a.sleep()

	leaveFree(t, short.Dir, 200<<20)
	c.Eventually("it has another home", func() bool { return a.owner() != short })
	c.Tidewell("mark", "shop", "meanwhile")
	require.Equal(t, before, a.read(via))
}

func TestABriefShortageOnTheHomeEndsNoCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	short := c.Nodes[0]
	changeDisk(t, c, short, "-t", "tmpfs", "-o", "size=1g", "tmpfs")
	a := deployTenant(t, c, "shop", short)
	command := inBackground(c.Command("run", "shop", "--", "sleep", "45").Run) // longer than a hand-over's grace

	leaveFree(t, short.Dir, 200<<20)
	time.Sleep(4 * time.Second) // the shortage's length is what is tested
	removeFillers(t, short)
	require.NoError(t, command())
	require.Equal(t, short, a.owner())
}

func TestAFollowerThatCannotStayBehindIsNotFilled(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Binary: harness.BinaryAt(t, "53947997")})
	home, earlier := c.Nodes[0], c.Nodes[1]
	changeDisk(t, c, earlier, "-t", "tmpfs", "-o", "size=700m", "tmpfs")
	c.Binary = harness.Binary(t, false)
	home.Argv[0] = c.Binary
	c.Restart(home)
	deployTenant(t, c, "filler", home)

	require.Contains(t, c.Refused("run", "filler", "--", "dd", "if=/dev/urandom", "of=/data/fill", "bs=1M", "count=1000", "conv=fsync"), "No space left on device")
	require.False(t, logged(earlier, "no space left"))
}

// The hand-over itself fills the disk here, with the pages that PostgreSQL has yet to write.
func TestAHomeThatACheckpointFillsIsLeft(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	short, via := c.Nodes[0], c.Nodes[1]
	changeDisk(t, c, short, "-t", "tmpfs", "-o", "size=1g", "tmpfs")
	a := deployTenant(t, c, "shop", short)
	a.writeAndRead(via)
	c.Tidewell("psql", "shop", "--", "-c", "create table bulk (a uuid, b uuid, c uuid, d uuid)",
		"-c", "insert into bulk select gen_random_uuid(), gen_random_uuid(), gen_random_uuid(), gen_random_uuid() from generate_series(1, 1000000)")

	leaveFree(t, short.Dir, 6<<20)
	c.Eventually("its disk has failed", func() bool { return logged(short, "replica stopped") })
	c.Eventually("a write is taken", func() bool { return a.tryWrite(via, 16) == acknowledged })
	require.NotEqual(t, short, a.owner())
	require.Equal(t, "1000000", c.SQL("shop", "select count(*) from bulk"))
}

func TestAShortDiskIsSwept(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true, Env: []string{"TIDEWELL_AT_MOST_GRACE=8s", "TIDEWELL_AT_MOST_SWEEP=200ms"}})
	short := c.Nodes[1]
	changeDisk(t, c, short, "-t", "tmpfs", "-o", "size=1g", "tmpfs")
	for _, name := range []string{"shop", "gone"} {
		c.Deploy(name, harness.Folder(t, map[string]string{"Procfile": "web: true", name: "1"}), "--no-start")
	}
	has := func(name string) bool {
		copies, _ := filepath.Glob(filepath.Join(short.Dir, "releases", "v1", "*", "*", name))
		return len(copies) > 0
	}
	c.Eventually("the files have arrived", func() bool { return has("gone") })
	leaveFree(t, short.Dir, 200<<20)
	awaitShort(c, "shop", short.Name)
	c.Tidewell("destroy", "gone", "--yes")
	c.Eventually("the unused files are removed", func() bool { return !has("gone") })

	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: true", "later": "1"}), "--no-start")
	removeFillers(t, short)
	c.Eventually("the files that were put off arrive", func() bool { return has("later") })
}
