// Package ops tests what an operator does, on running clusters.
package ops

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// counters is the answer of examples/hello, which counts its requests in three places.
type counters struct {
	Memory, Cache, Database int
}

func count(t *testing.T, c *harness.Cluster, n *dev.Node) (got counters, wake string) {
	t.Helper()
	reply := c.Get(n, "hello", "/")
	reply.JSON(t, &got)
	return got, reply.Wake()
}

func freeAddrs(t *testing.T, n int) []string {
	addrs, err := dev.FreeAddrs(n)
	require.NoError(t, err)
	return addrs
}
