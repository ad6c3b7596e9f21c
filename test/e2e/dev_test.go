package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestDevRunsTheExampleAndKeepsIt(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Patience)
	defer cancel()
	home := harness.TempDir(t)
	port, err := dev.FreePortsInARow(3)
	require.NoError(t, err)
	command := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, harness.Binary(t, false), args...)
		cmd.Dir, cmd.Env = home, append(os.Environ(), "TIDEWELL_RUN_DIR="+home, "TIDEWELL_API=", "TIDEWELL_TOKEN=")
		return cmd
	}
	start := func() (*exec.Cmd, *dev.Cluster) {
		cmd := command("dev", "--dir", "cluster", "--port", fmt.Sprint(port))
		for lines := startVerb(t, cmd); !strings.Contains(lines.Text(), fmt.Sprintf("curl -i http://hello.localhost:%d/", port)); {
			require.True(t, lines.Scan(), "dev has stopped")
		}
		cluster, err := dev.Load(filepath.Join(home, "cluster", "cluster.json"))
		require.NoError(t, err)
		return cmd, cluster
	}
	requireVisit := func(node *dev.Node, count int) harness.Reply {
		reply, err := harness.Send(ctx, node, http.MethodGet, "hello", "/", "")
		require.NoError(t, err)
		require.Contains(t, reply.Body, fmt.Sprintf(`"memory":%d,"cache":%[1]d,"database":%[1]d`, count))
		return reply
	}
	output, _ := command("ls").CombinedOutput()
	require.Contains(t, string(output), "no cluster found")

	running, cluster := start()
	require.Len(t, cluster.Nodes, 3)
	for i, node := range cluster.Nodes {
		require.Equal(t, fmt.Sprint("127.0.0.1:", port+i), node.HTTP)
		requireVisit(node, i+1)
	}
	output, _ = command("dev", "--dir", "cluster").CombinedOutput()
	require.Contains(t, string(output), "another `tidewell dev`")
	require.NoError(t, command("sleep", "hello").Run(), "client verbs find the cluster")

	// A node that is killed stays down, and its argv alone brings it back.
	first := cluster.Nodes[0]
	require.NoError(t, syscall.Kill(first.PID, syscall.SIGKILL))
	require.Eventually(t, func() bool { return syscall.Kill(first.PID, 0) != nil }, harness.Patience, 10*time.Millisecond)
	require.NoError(t, command("status", "hello").Run(), "client verbs find another node")
	require.NoError(t, first.Start())
	defer first.Kill()
	require.NoError(t, cluster.Await(ctx, first))
	requireVisit(first, 4)

	require.NoError(t, running.Process.Signal(os.Interrupt))
	require.NoError(t, running.Wait())
	<-first.Exited()
	_, cluster = start()
	require.Equal(t, "image", requireVisit(cluster.Nodes[1], 5).Wake())
}
