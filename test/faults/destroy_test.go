package faults

import (
	"bufio"
	"bytes"
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func signalNodes(signal syscall.Signal, nodes ...*dev.Node) {
	for _, n := range nodes {
		n.Signal(signal)
	}
}

func TestADestroyThatFailedDeletesNothingLater(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home, others := c.Nodes[0], c.Nodes[1:]
	a := deployTenant(t, c, "tally", home)
	a.write(home)
	trap := c.Arm(home, "api.at-home", "wait")
	destroyed := inBackground(func() error { return c.API(home).Destroy(c.Context(), a.name) })
	trap.Await()
	signalNodes(syscall.SIGSTOP, others...)
	c.Eventually("the others are down", func() bool {
		down, _ := c.API(home).Nodes(c.Context(), client.NodeQuery{State: "down"})
		return len(down) == len(others)
	})
	trap.Release()
	require.Error(t, destroyed())
	signalNodes(syscall.SIGCONT, others...)
	a.writeAndRead(others[0])
}

func TestAPausedHomeDoesNotUndoAFirstDeployThatHasSinceSucceeded(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home, other := c.Nodes[0], c.Nodes[1]
	trap := c.Arm(home, "destroy.owned", "stop")
	first := c.Command("deploy", "tally", harness.Folder(t, map[string]string{"Procfile": "web: exit 1"}), "--node", home.Name)
	failed := inBackground(first.Run)
	trap.Await()
	c.Eventually("the home has stopped", func() bool { return c.Live() != home })
	folder := tallyFolder(t)
	c.Eventually("the second deploy succeeds", func() bool { return c.Command("deploy", "tally", folder).Run() == nil })
	a := newTenant(t, c, "tally")
	a.write(other)
	home.Signal(syscall.SIGCONT)
	require.Error(t, failed())
	a.writeAndRead(home)
}

func TestADeployThatMeetsTheUndoingOfAFirstOneSaysToTryAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home, folder := c.Nodes[0], tallyFolder(t)
	trap := c.Arm(home, "deploy.undone", "wait")
	failed := inBackground(c.Command("deploy", "tally", harness.Folder(t, map[string]string{"Procfile": "web: exit 1"}), "--node", home.Name).Run)
	trap.Await()
	output, err := c.Command("deploy", "tally", folder).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "try again")
	trap.Release()
	require.Error(t, failed())
	c.Tidewell("deploy", "tally", folder)
}

func TestAFirstDeployThatIsGivenUpBeforeItBeginsLeavesNoApp(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api, home := c.API(c.Nodes[0]), c.Nodes[1]
	digest, err := api.UploadFolder(c.Context(), tallyFolder(t), nil, nil)
	require.NoError(t, err)
	trap := c.Arm(home, "api.at-home", "wait")
	ctx, leave := context.WithCancel(c.Context())
	defer leave()
	left := inBackground(func() error {
		_, err := api.Deploy(ctx, "tally", client.Change{Code: &client.Code{Bundle: digest, Web: client.Shell("true")}, Home: home.Name}, nil)
		return err
	})
	trap.Await()
	leave()
	require.Error(t, left())
	c.Eventually("the name is free", func() bool {
		listed, err := c.Command("ls", "--json").Output()
		return err == nil && !bytes.Contains(listed, []byte("tally"))
	})
	trap.Release()
}

func TestACallEndsWhenItsEntryFallsSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	entry, home := c.Nodes[0], c.Nodes[1]
	a := deployTenant(t, c, "tally", home)
	stuck := c.Command("deploy", a.name, harness.Folder(t, map[string]string{"Procfile": "web: true\nrelease: echo migrating; sleep 1000"}))
	output, err := stuck.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, stuck.Start())
	lines := bufio.NewScanner(output)
	for lines.Scan() && lines.Text() != "migrating" {
	}
	require.Equal(t, "migrating", lines.Text())
	entry.Signal(syscall.SIGSTOP)
	c.Eventually("another deploy can run", func() bool {
		_, err := c.API(home).Deploy(c.Context(), a.name, client.Change{NoStart: true}, nil)
		return err == nil
	})
	entry.Kill()
	require.True(t, lines.Scan())
	require.Contains(t, lines.Text(), "may or may not")
	require.Error(t, stuck.Wait())
}
