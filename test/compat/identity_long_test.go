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
	require.Equal(t, "database is locked", d.GetPatiently(d.Live(), d.name, "/").Body)
	require.Contains(t, d.Tidewell("status", d.name), "an earlier release")
	d.sleep()
	require.Equal(t, "database is locked", d.wake("/").Body)
}

func TestAPlainFileOpenedUnderTheLastReleaseKeepsItsImage(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Binary: harness.BinaryAt(t, "5369cf9")})
	d := deploy(t, c, "reader", harness.Folder(t, map[string]string{
		"Procfile": "web: mkdir -p /data/in; echo text > /data/in/file; exec /usr/bin/python3 -m http.server $PORT 7< /data/in/file",
	}))
	d.sleep()
	c.Nodes[0].Argv[0] = harness.Binary(t, false)
	c.Restart(c.Nodes[0])
	d.wake("/")
}
