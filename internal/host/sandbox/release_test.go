package sandbox

import (
	"log/slog"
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
