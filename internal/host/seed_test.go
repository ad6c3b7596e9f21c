package host

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachCommandGetsItsOwnCopyOfAnImagesTmp(t *testing.T) {
	t.Parallel()
	root := imageWith(t, "/bin/sh", "/usr/bin/cat")
	folder := root + "/tmp/caf\xe9" // not UTF-8
	require.NoError(t, errors.Join(os.MkdirAll(folder, 0o755), os.Symlink("caf\xe9/seed", root+"/tmp/link")))
	replaceFile(t, folder+"/seed", "rows")
	s := newStack(t, newHost(t, Options{}), root).withDatabase()
	s.spec.Release.OwnRoot, s.spec.Release.SeedsTmp = true, true
	for range 2 {
		require.Equal(t, "rows more", s.mustRun("printf ' more' >> /tmp/link && cat /tmp/*/seed"))
	}

	for i := range 256 { // the node does not rely on the client's count
		replaceFile(t, fmt.Sprint(folder, "/", i), "")
	}
	from, err := os.OpenRoot(root + "/tmp")
	require.NoError(t, err)
	defer from.Close()
	to, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer to.Close()
	require.ErrorContains(t, copySeed(to, from, 0), "too much to copy")
}
