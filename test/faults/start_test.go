package faults

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestANodeRefusesWhileItChecksItsMachine(t *testing.T) {
	t.Parallel()
	dir := harness.TempDir(t)
	hanging := filepath.Join(dir, "postgres")
	require.NoError(t, os.WriteFile(hanging, []byte("#!/bin/sh\ntouch \"$0.began\"\nwhile [ -e \"$0\" ]; do sleep 0.1; done\n"), 0o755))
	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true})
	n := c.Nodes[0]
	n.Kill()
	n.Argv = append(n.Argv, "--postgres-bin", dir)
	require.NoError(t, n.Start())
	c.Eventually("the check has begun", func() bool { _, err := os.Stat(hanging + ".began"); return err == nil })
	c.Eventually("the node refuses", func() bool {
		reply, _ := harness.Send(c.Context(), n, http.MethodGet, "shop", "/", "")
		return reply.Status == http.StatusServiceUnavailable
	})

	require.NoError(t, os.Remove(hanging))
	c.Eventually("the failed check ends the node", func() bool { return !n.Running() })
	require.Contains(t, n.LogTail(), "for its version")
}
