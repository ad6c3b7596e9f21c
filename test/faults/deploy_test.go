package faults

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/client"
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

func TestADeployOutlastsTheStopOfTheNodeThatWasCalled(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	entry, home := c.Nodes[0], c.Nodes[1]
	a := deployTenant(t, c, "tally", home)
	deploy := func(name string) error {
		_, err := c.API(entry).Deploy(c.Context(), name, client.Change{SetEnv: map[string]string{"LABEL": "second"}}, io.Discard)
		return err
	}
	trap, deployed := c.Arm(home, "deploy.tried", "wait"), make(chan error, 1)
	go func() { deployed <- deploy(a.name) }()
	trap.Await()
	entry.Signal(syscall.SIGTERM)
	c.Eventually("the node takes no more deploys", func() bool {
		return !entry.Running() || strings.Contains(fmt.Sprint(deploy("absent")), "this node is stopping")
	})
	trap.Release()
	require.NoError(t, <-deployed)
	require.Equal(t, "second", a.read(home).Label)
	c.Eventually("the node exits", func() bool { return !entry.Running() })
}
