package ops

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/wait"
	"tidewell/test/harness"
)

// installRedis returns a Redis that runs a line of shell first.
func installRedis(t *testing.T, dir, line string) string {
	program := filepath.Join(dir, "redis-server")
	require.NoError(t, os.WriteFile(program, []byte("#!/bin/sh\n"+line+"\nexec redis-server \"$@\"\n"), 0o755))
	return program
}

func TestPrepareRebootFailsUntilAnotherReplicasRedisCanLoadTheKeys(t *testing.T) {
	t.Parallel()
	// To an earlier Redis, every saved file has a version that is too high.
	const earlier, same = "[ ! -f dump.rdb ] || printf REDIS9999 1<>dump.rdb", ""
	c := harness.Start(t, harness.Options{})
	home, dirs := c.Nodes[0], []string{harness.TempDir(t), harness.TempDir(t)}
	for i, n := range c.Others(home) {
		n.Argv = append(n.Argv, "--redis-server", installRedis(t, dirs[i], earlier))
		c.Restart(n)
	}
	c.Deploy("hello", harness.NodeApp(t, nil), "--node", home.Name)
	require.Equal(t, 1, cacheCount(t, c))
	for range 2 {
		require.Contains(t, c.Refused("prepare-reboot", home.Name), "stop hello: the Redis of a replica's node is too old")
	}
	require.Contains(t, c.Refused("move", "hello", c.Nodes[1].Name), "too old")

	installRedis(t, dirs[1], same)
	c.Tidewell("prepare-reboot", home.Name)
	home.Stop(c.Context())
	require.Equal(t, 2, cacheCount(t, c))
}

func TestAnAppFindsTheReplicaWhoseRedisLoadsItsFile(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	home, earlier := c.Nodes[0], installRedis(t, harness.TempDir(t), `set -- "$@" --rename-command HSET ""`)
	for _, n := range c.Others(home) {
		n.Argv = append(n.Argv, "--redis-server", earlier)
		c.Restart(n)
	}
	c.Deploy("hello", harness.NodeApp(t, nil), "--node", home.Name, "--redis", "durable")
	require.Equal(t, 1, cacheCount(t, c))
	c.Tidewell("redis", "hello", "HSET", "key", "field", "value")
	home.Kill()

	var visitors sync.WaitGroup
	defer visitors.Wait()
	visiting, answered := context.WithTimeout(t.Context(), harness.Patience)
	defer answered()
	for _, n := range c.Others(home) {
		visitors.Go(func() {
			for wait.For(visiting, time.Millisecond) {
				if reply, _ := harness.Send(visiting, n, http.MethodGet, "hello", "/", ""); reply.Status == http.StatusOK {
					answered()
				}
			}
		})
	}
	c.Eventually("the file is refused", func() bool {
		log, _ := c.Command("logs", "hello").Output()
		return strings.Contains(string(log), "append-only file is kept")
	})
	c.Restart(home)
	<-visiting.Done()
	require.ErrorIs(t, visiting.Err(), context.Canceled, "the app never answered")
	require.Equal(t, "value", c.Tidewell("redis", "hello", "HGET", "key", "field"))
}
