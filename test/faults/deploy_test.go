package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestADeployThatLosesItsHomeAfterTheCommitSucceeds(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := deployTenant(t, c, "tally", c.Nodes[1]) // the client calls the first node
	trap := c.Arm(c.Nodes[1], "deploy.committed", "kill")
	require.Contains(t, c.Tidewell("env", "set", a.name, "LABEL=second"), "v2")
	require.True(t, trap.Fired())
	require.Equal(t, "second", a.read(c.Nodes[0]).Label)
}

func TestAReleaseDoesNotOutlastTheFilesOfItsReleaseCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := deployTenant(t, c, "tally", c.Nodes[1])
	trap := c.Arm(c.Nodes[1], "deploy.committed", "kill")
	const procfile = "web: node -e 'http.createServer().listen(process.env.PORT)'\nrelease: echo second >/data/schema"
	c.Deploy(a.name, harness.Folder(t, map[string]string{"Procfile": procfile}))
	require.True(t, trap.Fired())
	require.Equal(t, "second", c.Tidewell("run", a.name, "cat", "/data/schema"))
}
