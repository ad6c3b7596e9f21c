package sandbox

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

func scratchDevices(t *testing.T, shunned []uint64) (ofTmp, ofShm uint64) {
	var tmp, shm unix.Stat_t
	require.NoError(t, stub.OnOwnThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return err
		} else if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
			return err
		}
		return errors.Join((&root{}).mountScratch(shunned), unix.Stat(TempDir, &tmp), unix.Stat("/dev/shm", &shm), unix.Unmount(TempDir, 0), unix.Unmount("/dev/shm", 0))
	}))
	return tmp.Dev, shm.Dev
}

func TestTheTemporaryFoldersNeverGetEachOthersDeviceNumber(t *testing.T) {
	folders := map[uint64]string{}
	for range 8 {
		tmp, shm := scratchDevices(t, nil)
		require.NotEqual(t, "shm", folders[tmp])
		require.NotEqual(t, "tmp", folders[shm])
		folders[tmp], folders[shm] = "tmp", "shm"
		other, err := newScratch(1 << 20) // takes the lowest free number
		require.NoError(t, err)
		defer unix.Close(other)
	}
}

func TestTheTemporaryFoldersGetNoShunnedDeviceNumber(t *testing.T) {
	var shunned []uint64
	for range 8 {
		tmp, shm := scratchDevices(t, shunned)
		require.NotContains(t, shunned, tmp)
		require.NotContains(t, shunned, shm)
		shunned = append(shunned, tmp, shm)
	}
}
