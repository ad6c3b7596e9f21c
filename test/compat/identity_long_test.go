//go:build long

package compat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestADatabaseOpenedUnderTheLastReleaseIsOpenedAnew(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Binary: harness.BinaryAt(t, "c14f7b6")})
	d := deploy(t, c, "pool", source(t, "pool"))
	d.sleep()
	c.Nodes[0].Argv[0] = harness.Binary(t, false)
	c.Restart(c.Nodes[0])
	d.wake("/")
	d.sleep()
	require.Contains(t, d.Tidewell("status", d.name), "an earlier release")
	require.Equal(t, "database is locked", d.GetPatiently(d.Live(), d.name, "/").Body)
	d.sleep()
	require.Equal(t, "database is locked", d.wake("/").Body)
}
