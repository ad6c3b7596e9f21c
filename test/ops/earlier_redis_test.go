package ops

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestPrepareRebootFailsUntilAnotherReplicasRedisCanLoadTheKeys(t *testing.T) {
	t.Parallel()
	// To an earlier Redis, every saved file has a version that is too high.
	const earlier, same = "[ ! -f dump.rdb ] || printf REDIS9999 1<>dump.rdb", ""
	install := func(dir, version string) string {
		program := filepath.Join(dir, "redis-server")
		require.NoError(t, os.WriteFile(program, []byte("#!/bin/sh\n"+version+"\nexec redis-server \"$@\"\n"), 0o755))
		return program
	}
	c := harness.Start(t, harness.Options{})
	home, dirs := c.Nodes[0], []string{harness.TempDir(t), harness.TempDir(t)}
	for i, n := range c.Others(home) {
		n.Argv = append(n.Argv, "--redis-server", install(dirs[i], earlier))
		c.Restart(n)
	}
	c.Deploy("hello", harness.NodeApp(t, nil), "--node", home.Name)
	require.Equal(t, 1, cacheCount(t, c))
	for range 2 {
		require.Contains(t, c.Refused("prepare-reboot", home.Name), "stop hello: the Redis of a replica's node is too old")
	}
	require.Contains(t, c.Refused("move", "hello", c.Nodes[1].Name), "too old")

	install(dirs[1], same)
	c.Tidewell("prepare-reboot", home.Name)
	home.Stop(c.Context())
	require.Equal(t, 2, cacheCount(t, c))
}
