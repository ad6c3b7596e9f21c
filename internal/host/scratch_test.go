package host

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAScratchFolderKeepsItsModeAndTimeThroughAWake(t *testing.T) {
	t.Parallel()
	s := newStack(t, newHost(t, Options{}), "testdata/puppet")
	s.spec.NewDatabase, s.spec.Release.Scratch = true, []string{"/app/keys"}
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(s.spec.BundleDir)))
	require.NoError(t, errors.Join(os.Mkdir(dir+"/keys", 0o755), os.Chmod(dir, 0o755)))
	s.spec.BundleDir = dir
	s.restart()
	s.eval(`globalThis.files = require("fs"); files.writeFileSync("keys/a", ""); files.chmodSync("keys", 0o700); files.utimesSync("keys", 1e9, 1e9); 0`)
	s.sleep()
	require.Equal(t, "40700 1000000000000", s.eval(`files.statSync("keys").mode.toString(8) + " " + files.statSync("keys").mtimeMs`))
}
