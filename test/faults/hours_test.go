package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

// These tests cut the waits that take a node hours.

func TestANodeScrubsASleepingStackByItself(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a, follower := deployTenant(t, c, "tally", c.Nodes[0]), c.Nodes[1]
	a.loadBallast()
	a.sleep()
	a.awaitRest(c.Nodes...)
	damagedPlaces := func() (count int) {
		paths, _ := filepath.Glob(filepath.Join(a.machineDir(follower), "db", "blocks.*"))
		for _, path := range paths {
			content, _ := os.ReadFile(path) // the replica may be being replaced
			count += bytes.Count(content, []byte("FALLAST."))
		}
		return count
	}
	follower.Kill()
	flipped := flipBits(t, glob(t, a.machineDir(follower), "db", "blocks.*")[0], inBallast)
	require.Equal(t, flipped, damagedPlaces())

	follower.Argv = append([]string{"env", "TIDEWELL_AT_MOST_SCRUB=5ms"}, follower.Argv...)
	c.Restart(follower)
	c.Eventually("the blocks that are in use are mended", func() bool { return damagedPlaces() < flipped })
	require.Equal(t, app.Asleep, c.Status(a.name).State)
}

func TestADeployKeepsItsFilesThroughAMigrationThatOutlastsTheirGrace(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Faults: true, Env: []string{"TIDEWELL_AT_MOST_GRACE=8s", "TIDEWELL_AT_MOST_SWEEP=200ms"}})
	home := c.Nodes[0]
	a := deployTenant(t, c, "tally", home)
	holders := func() int {
		copies, _ := filepath.Glob(filepath.Join(c.Dir, "*", "releases", "v1", "*", "*", "second-release"))
		return len(copies)
	}
	dir := tallyFolder(t)
	harness.WriteFiles(t, dir, map[string]string{"second-release": "2"})
	trap, deploy := c.Arm(home, "deploy.tried", "wait"), c.Command("deploy", a.name, dir)
	deployed := inBackground(deploy.Run)
	trap.Await()
	require.Positive(t, holders())
	time.Sleep(9 * time.Second) // the passing of time is what is tested
	c.Eventually("the others drop the files", func() bool { return holders() <= 1 })
	require.Equal(t, 1, holders(), "the home holds them")

	trap.Release()
	require.NoError(t, deployed())
	require.GreaterOrEqual(t, holders(), 2)
	home.Kill()
	a.writeAndRead(c.Nodes[1])
}
