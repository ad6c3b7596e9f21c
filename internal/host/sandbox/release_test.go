package sandbox

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

func TestAReleaseKeepsItsNumberAfterTheCellThatMountedItHasEnded(t *testing.T) {
	t.Parallel()
	release := t.TempDir()
	require.True(t, isFirstUser("another", release))
	factory, err := New(Options{EmptyDir: t.TempDir(), NoCgroups: true, Logger: slog.Default()})
	require.NoError(t, err)
	defer factory.Close()
	claim := func(box *Box) (_ *Cell, device uint64) {
		cell, err := box.Claim(Tenant{User: "app", UID: 7, AppFolder: release})
		require.NoError(t, err)
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(proc.Path(cell.Init.PID(), "root")+AppDir, &stat))
		return cell, stat.Dev
	}
	box, err := factory.TakeFor("stack")
	require.NoError(t, err)
	defer box.Close()
	command, want := claim(box)
	app, _ := claim(box)
	defer app.Close()
	command.Close()

	require.NoError(t, box.KeepOverlays(app))
	woken, err := factory.TakeFor("stack")
	require.NoError(t, err)
	defer woken.Close()
	for _, box := range []*Box{box, woken} {
		later, device := claim(box)
		later.Close()
		require.Equal(t, want, device)
	}
}

func TestAKeptOverlayShowsAnUpdateThoughTheOldFileWasHeldPastItsBox(t *testing.T) {
	t.Parallel()
	shared, err := os.MkdirTemp("/var/tmp", "tidewell-test")
	require.NoError(t, err)
	defer os.RemoveAll(shared)
	writeFiles(t, shared, "old", "program")
	factory, err := New(Options{EmptyDir: t.TempDir(), SharedDirs: []string{shared}, NoCgroups: true, Logger: slog.Default()})
	require.NoError(t, err)
	defer factory.Close()
	open := func() (*Box, *Cell, *os.File) {
		box, err := factory.TakeFor("stack")
		require.NoError(t, err)
		cell, err := box.Claim(Tenant{User: "app", UID: 7, AppFolder: t.TempDir()})
		require.NoError(t, err)
		file, err := os.Open(proc.Path(cell.Init.PID(), "root") + shared + "/program")
		require.NoError(t, err)
		return box, cell, file
	}
	box, cell, held := open()
	writeFiles(t, shared, "new", "program")
	require.NoError(t, errors.Join(box.coverIn(cell, []string{shared + "/program"}, true), box.KeepOverlays(cell)))
	cell.Close()
	box.Close()
	require.NoError(t, held.Close())

	box, cell, woken := open()
	defer box.Close()
	defer cell.Close()
	defer woken.Close()
	content, err := io.ReadAll(woken)
	require.NoError(t, err)
	require.Equal(t, "new", string(content))
}
