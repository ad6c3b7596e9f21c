package host

import (
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
)

func buildOn(t *testing.T, disk string) (build context.Context, dir string) {
	t.Parallel()
	dir = t.TempDir()
	require.NoError(t, unix.Mount("", dir, "tmpfs", 0, disk))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	build, stop := whileDiskHasRoom(t.Context(), dir)
	t.Cleanup(func() { stop(nil) })
	return build, dir
}

func TestABuildThatTakesMostOfADisksBytesIsEndedThoughInodesAreScarcer(t *testing.T) {
	build, dir := buildOn(t, "size=300m,nr_inodes=2000")
	require.NoError(t, os.WriteFile(dir+"/large", make([]byte, 160<<20), 0o600))
	eventually(t, "the build is ended", func() bool { return build.Err() != nil })
}

func TestABuildThatTakesMostOfADisksInodesIsEnded(t *testing.T) {
	build, dir := buildOn(t, "size=4g,nr_inodes=10000")
	for i := range 6000 {
		require.NoError(t, os.WriteFile(fmt.Sprint(dir, "/", i), nil, 0o600))
		if i == 4000 {
			require.NoError(t, build.Err())
		}
	}
	eventually(t, "the build is ended", func() bool { return build.Err() != nil })
	require.ErrorContains(t, context.Cause(build), "the limit of its node's disk")
}

func TestABuildsHiddenBytesCountAgainstItsLimit(t *testing.T) {
	t.Parallel()
	h := newHost(t, Options{})
	const unnamed = `python3 -c 'import ctypes, os, time; fd = os.open(".", os.O_TMPFILE | os.O_RDWR); os.posix_fallocate(fd, 0, 32 << 20); %s; time.sleep(20)'`
	for name, command := range map[string]string{
		"open":   fmt.Sprintf(unnamed, "0"),
		"mapped": fmt.Sprintf(unnamed, "ctypes.CDLL(None).mmap(None, 4096, 1, 1, fd, 0); os.close(fd)"),
		"beyond": "touch a; fallocate --keep-size -l 32M a; sleep 20",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			release := app.Release{Limits: app.Limits{DiskBytes: 16 << 20}}
			err := h.Build(t.Context(), BuildSpec{ID: app.NewID(name), Release: release, Dir: t.TempDir(), Argv: shell(command)})
			require.ErrorContains(t, err, "passed the app's disk limit")
		})
	}
}
