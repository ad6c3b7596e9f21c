package sandbox

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/proc"
	"tidewell/internal/host/sandbox/sandboxtest"
)

func TestWhatIsSharedAndAwayAtAWakeShowsWhenItIsBack(t *testing.T) {
	t.Parallel()
	if !sandboxtest.HasOwnFolders(t, optDir, "/srv") {
		return
	}
	for _, dir := range []string{optDir, "/srv"} {
		writeFiles(t, dir, "old", "file", "models/a")
		box, _ := appCell(t, dir+"/file", dir+"/models")
		require.NoError(t, errors.Join(os.Remove(dir+"/file"), os.RemoveAll(dir+"/models")))
		woken, err := box.factory.Take()
		require.NoError(t, err)
		t.Cleanup(woken.Close)
		cell, err := woken.Claim(Tenant{User: "app", UID: 8, AppFolder: t.TempDir()})
		require.NoError(t, err)
		t.Cleanup(cell.Close)
		read := readerIn(t, woken, cell)
		for _, name := range []string{"models/a", "file"} {
			require.NoError(t, woken.coverReplaced())
			require.Empty(t, read(dir+"/"+name))
			writeFiles(t, dir, "new", name)
			require.NoError(t, woken.coverReplaced())
			require.Equal(t, "new", read(dir+"/"+name), "%s/%s", dir, name)
		}
		require.False(t, cell.HoldsReplaced(nil), "it needs no boot")

		mounts, err := proc.Mounts(cell.Init.PID())
		require.NoError(t, errors.Join(err, woken.coverReplaced()))
		later, err := proc.Mounts(cell.Init.PID())
		require.NoError(t, err)
		require.Len(t, later, len(mounts))
	}
}

func TestWhatIsSharedThroughALinkIsFoundByThatName(t *testing.T) {
	t.Parallel()
	if !sandboxtest.HasOwnFolders(t, optDir, "/srv") {
		return
	}
	for _, dir := range []string{optDir, "/srv"} {
		writeFiles(t, dir, "found", "v1/public/a", "v1/token")
		require.NoError(t, os.Symlink("v1", dir+"/current"))
		requireFollowed(t, dir+"/current/socket")

		inTemp := t.TempDir() + "/link" // where cells have a folder of their own
		require.NoError(t, os.Symlink(dir+"/v1/public", inTemp))
		box, cell := appCell(t, dir+"/current/public", inTemp)
		read := readerIn(t, box, cell)
		require.Equal(t, "found", read(dir+"/current/public/a"))
		require.Empty(t, read(dir+"/current/token"))
	}
}

func TestASharedLinkMayLeadThroughAnotherFolder(t *testing.T) {
	t.Parallel()
	if !sandboxtest.HasOwnFolders(t, optDir, "/srv") {
		return
	}
	writeFiles(t, "/srv", "found", "v1/a", "bin/tool")
	require.NoError(t, os.Symlink("/srv/bin/../v1", "/srv/current"))
	box, cell := appCell(t, "/srv/current")
	read := readerIn(t, box, cell)
	require.Equal(t, "found", read("/srv/v1/a"))
	require.Equal(t, "found", read("/srv/current/a"))
	require.NotEqual(t, "found", read("/srv/bin/tool"))
}
