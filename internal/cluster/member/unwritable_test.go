package member

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestANodeWhoseDiskRefusesWritesStopsOnceItCanBeReplaced(t *testing.T) {
	cfgs := configs(t, 4, 3)
	bad := &cfgs[0]
	if err := unix.Mount("tmpfs", bad.Dir, "tmpfs", 0, ""); err != nil {
		t.Skip("it needs root:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(bad.Dir, unix.MNT_DETACH) })
	remount := func(flags uintptr) {
		require.Eventually(t, func() bool { return unix.Mount("", bad.Dir, "", unix.MS_REMOUNT|flags, "") == nil }, patience, time.Millisecond)
	}
	bad.ProbeGap = 100 * time.Millisecond
	l := start(t, cfgs[:3]...)[0]
	remount(unix.MS_RDONLY)
	l.Touch()
	time.Sleep(2 * unwritableGaps * bad.ProbeGap)
	require.NoError(t, l.Context().Err(), "no node could take its replicas")

	start(t, cfgs[3])
	require.Eventually(t, func() bool { return l.Context().Err() != nil }, patience, 20*time.Millisecond)
	require.ErrorIs(t, context.Cause(l.Context()), errUnwritable)
	_ = l.Close()

	remount(0)
	l = start(t, *bad)[0]
	requireAllSee(t, []*List{l}, 4, 0)
	require.NoError(t, l.Close())
	remount(unix.MS_RDONLY)
	_, err := tryStart(t, *bad, patience)
	require.ErrorIs(t, err, errUnwritable, "a restart must not begin repair's wait anew")
}
