package ops

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

func TestADrainedAppKeepsItsImagesWithoutAStandbyAndIsStillRenewed(t *testing.T) {
	t.Parallel()
	c := startUpdatableWith(t, harness.Options{Nodes: 4, NodeFlags: []string{"--no-standby", "--renew-within", "10s"}})
	home, folder := c.Nodes[0], harness.NodeApp(t, nil)
	for _, name := range []string{"hello", "damaged"} {
		c.Deploy(name, folder, "--node", home.Name)
		requireVisit(t, c, name, "", counters{1, 1, 1})
		c.Sleep(name)
	}
	layers, _ := filepath.Glob(filepath.Join(home.Dir, "images", string(c.Status("damaged").ID), string(app.Web), "*.layer"))
	require.NotEmpty(t, layers)
	for _, layer := range layers {
		require.NoError(t, os.Truncate(layer, 0))
	}
	c.Tidewell("drain", home.Name)
	home.Stop(c.Context())

	update(t, runtimeFiles(t), c.Others(home)...)
	c.Eventually("the successor has taken the app to renew it", func() bool { return !strings.HasPrefix(c.Status("hello").Owner, home.Name) })
	awaitRenewed(t, c, "hello")
	requireVisit(t, c, "hello", "image", counters{1, 2, 2})
}

func TestPrepareRebootFailsIfItHasLostKeys(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("shop", testApp(t), "--idle", "1h")
	c.Tidewell(strings.Fields("redis shop CONFIG SET shutdown-on-sigterm nosave requirepass secret")...)
	require.Contains(t, c.Refused("prepare-reboot", c.Owner("shop").Name), "stop shop: the app is asleep, but its cache could not be kept")
}
