//go:build long

package sandbox

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// Any mount on the machine can take a number while no node holds it, and other tests make many. So this one has several tries.
func TestARestartedNodeRegainsTheNumbersThatAreFree(t *testing.T) {
	t.Parallel()
	release := t.TempDir()
	require.True(t, isFirstUser("another", release))
	run := func(opts Options) (devices []uint64) {
		factory, err := New(opts)
		require.NoError(t, err)
		defer factory.Close()
		if len(factory.shelf.list("stack")) == 0 { // other tests have nodes too
			_, err = factory.regainNumbers()
			require.NoError(t, err)
		}
		box, err := factory.TakeFor("stack")
		require.NoError(t, err)
		defer box.Close()
		cell, err := box.Claim(Tenant{User: "app", UID: 7, AppFolder: release})
		require.NoError(t, err)
		defer cell.Close()
		for _, path := range []string{"/usr", AppDir} {
			var stat unix.Stat_t
			require.NoError(t, unix.Stat(proc.Path(cell.Init.PID(), "root")+path, &stat))
			devices = append(devices, stat.Dev)
		}
		require.NoError(t, box.KeepOverlays(cell))
		return devices
	}
	opts := Options{EmptyDir: t.TempDir(), NumbersDir: t.TempDir(), NoCgroups: true, Logger: slog.Default()}
	run(opts)
	for try, deadline := 0, time.Now().Add(time.Minute); ; try++ {
		want := freeNumbers(t, 1000+100*(try%20))[:2] // which no mount gets unasked
		earlier := []shelved{{overlayID: overlayID{dir: "/usr", device: want[0]}}, {overlayID: overlayID{dir: release, device: want[1]}, isRelease: true}}
		require.NoError(t, (&shelf{numbersDir: opts.NumbersDir}).note("stack", earlier))
		if got := run(opts); got[0] == want[0] && got[1] == want[1] || time.Now().After(deadline) {
			require.Equal(t, want, got)
			t.Log("tries:", try+1)
			return
		}
	}
}

// freeNumbers returns the lowest that no mount of the machine has, the highest of them first.
func freeNumbers(t *testing.T, count int) (devices []uint64) {
	require.NoError(t, stub.OnOwnThread(func() error {
		r := stageRoot()
		for i := range count {
			var got unix.Stat_t
			at := fmt.Sprint("/", i)
			r.mkdir(at)
			r.tmpfs(at, 0, "")
			r.do("look at "+at, func() error { return unix.Stat(r.dir+at, &got) })
			devices = append(devices, got.Dev)
		}
		r.do("free them", func() error { return unix.Unmount(r.dir, unix.MNT_DETACH) })
		return r.err
	}))
	slices.Sort(devices)
	slices.Reverse(devices)
	return devices
}
