package volume

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestNamesThatTheNodeMovesAreSeenSoByTheKernelAndTheStore(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, errors.Join(os.MkdirAll(f.path("staging/old"), 0o777), os.MkdirAll(f.path("staging/new/folder"), 0o777), os.Mkdir(f.path("folder"), 0o777)))
	for _, name := range []string{"same", "gone", "taken", "folder/a", "staging/old/taken", "staging/new/same", "staging/new/added", "staging/new/folder/b"} {
		f.write(name, []byte(name))
	}
	require.NoError(t, unix.Symlink("old", f.path("staging/link")))
	require.NoFileExists(t, f.path("added"))
	before := describe(t, f.dir)
	require.NoError(t, errors.Join(f.MoveAll("", "staging/link"), f.MoveAll("missing", "")))
	require.Equal(t, before, describe(t, f.dir))

	require.NoError(t, errors.Join(f.MoveAll("", "staging/old"), f.MoveAll("staging/new", "")))
	for range 2 {
		for name, was := range map[string]string{
			"same": "staging/new/same", "added": "staging/new/added", "folder/b": "staging/new/folder/b", "taken": "taken",
			"staging/old/same": "same", "staging/old/folder/a": "folder/a", "staging/old/taken": "staging/old/taken",
		} {
			f.requireContent(name, []byte(was))
		}
		for _, name := range []string{"gone", "folder/a", "staging/new/same"} {
			require.NoFileExists(t, f.path(name))
		}
		cached := describe(t, f.dir)
		require.NoError(t, f.Flush(t.Context()))
		f.remount()
		require.Equal(t, cached, describe(t, f.dir))
	}
}

func TestASwapCommitsNoNameByItselfButAProgramsRenameDoes(t *testing.T) {
	var current atomic.Pointer[Stage]
	current.Store(&Stage{Folders: []string{"staging"}, QuotaBytes: 1 << 30})
	f := mountWith(t, openStore(t, t.TempDir(), Options{}), MountOptions{UID: testUID, Stage: &current})
	require.NoError(t, errors.Join(os.MkdirAll(f.path("staging/old"), 0o777), writeSynced(f.path("synced"), []byte("a"))))
	current.Load().Open()
	f.log.hold(true)
	require.NoError(t, f.MoveAll("", "staging/old"))
	f.log.hold(false)
	require.FileExists(t, f.path("staging/old/synced"))

	// The app may run again while the stage is open, in folders that were staged.
	require.NoError(t, writeSynced(f.path("staging/old/draft"), []byte("b")))
	before := len(f.log.history())
	require.NoError(t, unix.Rename(f.path("staging/old/draft"), f.path("staging/old/final")))
	require.Greater(t, len(f.log.history()), before, "a program's rename of a synced file is committed before it returns")
}
