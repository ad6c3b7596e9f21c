package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/machine"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// changeKernel restarts nodes so that they see another series of the kernel than the others.
func changeKernel(t *testing.T, c *harness.Cluster, release string, nodes ...*dev.Node) {
	other := filepath.Join(c.Dir, "osrelease")
	require.NoError(t, os.WriteFile(other, []byte(release+"\n"), 0o644))
	for _, n := range nodes {
		n.Argv = append([]string{"unshare", "--mount", "sh", "-c", `mount --bind "$0" /proc/sys/kernel/osrelease && exec "$@"`, other}, n.Argv...)
	}
	c.Restart(nodes...)
}

func TestStandbysAreWhereTheirImagesRun(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 5})
	home, twin := c.Nodes[3], c.Nodes[4]
	changeKernel(t, c, "99.1.0", home, twin) // whose images no earlier series can run
	visits := map[string]visit{}
	for i := range 4 {
		name := fmt.Sprint("probe", i)
		deployProbe(t, c, name, "--node", home.Name)
		visits[name] = readVisit(t, c.GetPatiently(c.Live(), name, "/visit"))
		require.Contains(t, c.Status(name).Replicas, twin.Name)
	}
	home.Stop(c.Context())
	for name, last := range visits {
		reply := c.GetPatiently(c.Live(), name, "/visit")
		require.Equal(t, "image", reply.Wake())
		require.Equal(t, last.next(), readVisit(t, reply))
		require.Equal(t, twin, c.Owner(name))
	}
}

func TestAHomeThatComesBackChangedLeavesTheWakeToItsStandby(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	deployProbe(t, c, "probe")
	last := readVisit(t, c.GetPatiently(c.Live(), "probe", "/visit"))
	home := c.Owner("probe")
	home.Stop(c.Context())
	changeKernel(t, c, "5.1.0", home)

	reply := c.GetPatiently(home, "probe", "/visit")
	require.Equal(t, "image", reply.Wake())
	require.Equal(t, last.next(), readVisit(t, reply))
	require.Contains(t, c.Refused("move", "probe", home.Name), "processor features")

	third := slices.DeleteFunc(c.Others(home), func(n *dev.Node) bool { return n == c.Owner("probe") })[0]
	c.Eventually("the third replica has a copy", func() bool {
		size, _ := machine.DiskBytes(machine.ImageDir(third.Dir, c.Status("probe").ID))
		return size > 0
	})
}
