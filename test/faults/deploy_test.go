package faults

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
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

func TestACommandAndABackupOutlastTheStopOfTheNodeThatWasCalled(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	entry, home := c.Nodes[0], c.Nodes[1]
	a := deployTenant(t, c, "tally", home)
	start := func(args ...string) func() error {
		cmd := c.Command(args...)
		return inBackground(func() error {
			if output, err := cmd.CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w: %s", args[0], err, output)
			}
			return nil
		})
	}
	awaitLocks := func(granted string) {
		c.Eventually("the table has such a lock", func() bool {
			return c.SQL(a.name, "SELECT count(*) FROM pg_locks WHERE relation = 'tally'::regclass AND granted = "+granted) != "0"
		})
	}
	ran := start("run", a.name, "--", "sh", "-c", `psql "$DATABASE_URL" -c BEGIN -c 'LOCK tally' -c '\! until [ -e /data/go ]; do sleep 0.05; done'`)
	awaitLocks("true")
	saved := start("backup", a.name, harness.TempDir(t)+"/saved")
	awaitLocks("false")
	entry.Signal(syscall.SIGTERM)
	c.Eventually("the node takes no more deploys", func() bool {
		_, err := c.API(entry).Deploy(c.Context(), "absent", client.Change{}, io.Discard)
		return !entry.Running() || strings.Contains(fmt.Sprint(err), "this node is stopping")
	})
	release := c.Command("run", a.name, "touch", "/data/go")
	release.Env = append(release.Env, "TIDEWELL_API="+home.API)
	require.NoError(t, release.Run())
	require.NoError(t, ran())
	require.NoError(t, saved())
	c.Eventually("the node exits", func() bool { return !entry.Running() })
}

func TestNoReleaseIsRecordedOnceItsEntryHasFallenSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	entry, home := c.Nodes[0], c.Nodes[1]
	a := deployTenant(t, c, "tally", home)
	trap, change := c.Arm(home, "deploy.tried", "wait"), c.Command("env", "set", a.name, "UNHEARD=yes")
	ended := inBackground(change.Run)
	trap.Await()
	entry.Signal(syscall.SIGSTOP)
	c.Eventually("the entry stands still", func() bool { return c.Live() != entry })
	trap.Release()
	var next client.End
	c.Eventually("another deploy can run", func() bool {
		var err error
		next, err = c.API(home).Deploy(c.Context(), a.name, client.Change{NoStart: true}, nil)
		return err == nil
	})
	entry.Kill()
	require.Error(t, ended())
	require.NotContains(t, c.Tidewell("env", "list", a.name), "UNHEARD", "in release %d", next.Version)
}
