package host

import (
	"context"
	"fmt"
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func buildOn(t *testing.T, disk string) (build context.Context, dir string) {
	t.Parallel()
	dir = t.TempDir()
	require.NoError(t, unix.Mount("", dir, "tmpfs", 0, disk))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	build, stop := whileWithin(t.Context(), dir, math.MaxInt64)
	t.Cleanup(stop)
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
