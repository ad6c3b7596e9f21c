package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

func TestDrainMovesASleepingAppWithItsImage(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4})
	deployProbe(t, c, "probe")
	last := readVisit(t, c.GetPatiently(c.Nodes[0], "probe", "/visit"))
	c.Sleep("probe")
	leaving := c.Owner("probe")

	require.Contains(t, c.Refused("drain", "nobody"), "no node is called")
	c.Tidewell("drain", leaving.Name)
	require.Contains(t, c.Tidewell("nodes", "--state", "draining"), leaving.Name)
	c.Tidewell("drain", "--undo", leaving.Name)
	c.Eventually("the node is in service again", func() bool { return strings.Contains(c.Tidewell("nodes", "--state", "up"), leaving.Name) })
	c.Tidewell("deploy", "--no-start", "--node", leaving.Name, "site", siteFolder(t, nil))
	require.Contains(t, c.Status("site").Replicas, leaving.Name)
	c.Tidewell("drain", leaving.Name)
	leaving.Kill()
	status := c.Status("probe")
	require.Equal(t, app.Asleep, status.State)
	require.Len(t, status.Replicas, 3)
	require.NotContains(t, status.Replicas, leaving.Name)

	reply := c.Get(c.Live(), "probe", "/visit")
	require.Equal(t, last.next(), readVisit(t, reply))
	require.Equal(t, "image", reply.Wake())
}

func TestAnAppsLogOutlivesADrainedHome(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, harness.Options{Nodes: 4}), harness.TempDir(t)
	harness.WriteFiles(t, dir, map[string]string{
		"Procfile":  "web: node server.js\n",
		"server.js": `console.log("first words"); require("http").createServer((_, r) => r.end()).listen(process.env.PORT);`,
	})
	c.Deploy("talker", dir)
	leaving := c.Owner("talker")
	c.Tidewell("drain", leaving.Name)
	leaving.Stop(c.Context())
	require.Equal(t, 1, strings.Count(c.Tidewell("logs", "talker"), "first words"))
}

func TestADrainWaitsUntilALogIsCopied(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4})
	c.Deploy("talker", harness.Folder(t, map[string]string{"Procfile": "web: echo first words; exec python3 -m http.server $PORT"}))
	leaving, id := c.Owner("talker"), string(c.Status("talker").ID)
	for _, n := range c.Others(leaving) {
		require.NoError(t, os.MkdirAll(filepath.Join(n.Dir, "logs", id, "inherited"), 0o700))
	}
	drain := c.Command("drain", leaving.Name)
	require.NoError(t, drain.Start())
	c.Eventually("a copy has failed", func() bool {
		said, _ := os.ReadFile(leaving.LogPath())
		return strings.Contains(string(said), "log was not handed over")
	})
	for _, n := range c.Others(leaving) {
		require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, "logs", id, "inherited")))
	}
	require.NoError(t, drain.Wait())
	leaving.Stop(c.Context())
	require.Contains(t, c.Tidewell("logs", "talker"), "first words")
}

func TestDrainRefusesANameThatTwoNodesHave(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	twin := c.Nodes[2]
	twin.Argv = append(twin.Argv, "--name", c.Nodes[1].Name)
	c.Restart(twin)
	c.Eventually("the new name is known", func() bool { return strings.Count(c.Tidewell("nodes"), c.Nodes[1].Name) == 2 })
	require.Contains(t, c.Refused("drain", c.Nodes[1].Name), "both called")
	require.Contains(t, c.Refused("drain", "--undo", c.Nodes[1].Name), "both called")
	require.Contains(t, c.Refused("prepare-reboot", c.Nodes[1].Name), "both called")
}
