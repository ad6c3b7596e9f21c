package volume

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyStagedFilesGetAStagesRoom(t *testing.T) {
	const quota, slack = 1 << 20, 2 * chunkBytes
	for name, overdraft := range map[string]Overdraft{"app": nil, "database": asDatabase} {
		t.Run(name, func(t *testing.T) {
			var current atomic.Pointer[Stage]
			stage := &Stage{Folders: []string{"staged"}, QuotaBytes: 3 * quota}
			current.Store(stage)
			f := mountWith(t, openStore(t, t.TempDir(), Options{}), MountOptions{UID: testUID, QuotaBytes: quota, Overdraft: overdraft, Stage: &current})

			_, live := f.fill("live", quota)
			require.Greater(t, len(live), quota-slack)
			require.NoError(t, os.MkdirAll(f.path("staged/deep"), 0o777))
			_, staged := f.fill("staged/deep/file", 2*quota+slack)
			require.Greater(t, len(staged), 2*quota-slack)
			require.InDelta(t, len(staged), stage.Bytes(), slack)

			require.ErrorIs(t, unix.Rename(f.path("staged/deep/file"), f.path("taken")), unix.EXDEV)
			require.ErrorIs(t, unix.Rename(f.path("staged/deep"), f.path("taken")), unix.EXDEV)
			require.ErrorIs(t, unix.Rename(f.path("live"), f.path("staged/live")), unix.EXDEV)
			require.Error(t, unix.Link(f.path("staged/deep/file"), f.path("taken")))
			require.NoError(t, unix.Rename(f.path("staged/deep/file"), f.path("staged/file")))
			if overdraft != nil {
				require.NoError(t, unix.Rename(f.path("staged"), f.path("first")))
				require.Zero(t, stage.Bytes())
				return
			}
			require.ErrorIs(t, unix.Rename(f.path("staged"), f.path("taken")), unix.EXDEV)
			stage.Open()
			require.NoError(t, unix.Rename(f.path("staged/file"), f.path("live")))
			f.requireContent("live", staged)
		})
	}
}
