package sandbox

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

func TestTheTemporaryFoldersNeverGetEachOthersDeviceNumber(t *testing.T) {
	folders := map[uint64]string{}
	for range 8 {
		var tmp, shm unix.Stat_t
		require.NoError(t, stub.OnOwnThread(func() error {
			if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
				return err
			} else if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
				return err
			}
			return errors.Join((&root{}).mountScratch(), unix.Stat(TempDir, &tmp), unix.Stat("/dev/shm", &shm), unix.Unmount(TempDir, 0), unix.Unmount("/dev/shm", 0))
		}))
		require.NotEqual(t, "shm", folders[tmp.Dev])
		require.NotEqual(t, "tmp", folders[shm.Dev])
		folders[tmp.Dev], folders[shm.Dev] = "tmp", "shm"
		other, err := newScratch(1 << 20) // takes the lowest free number
		require.NoError(t, err)
		defer unix.Close(other)
	}
}
