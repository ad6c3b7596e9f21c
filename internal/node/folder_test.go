package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// lockAsBefore is how every release up to 5369cf9 began. This kind of lock also counts within one process.
func lockAsBefore(dir string) (*os.File, error) {
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_WRONLY, 0o600)
	if err == nil {
		err = unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	}
	return lock, err
}

func TestAFolderIsNeverSharedWithOrLeftToAnEarlierRelease(t *testing.T) {
	upgraded := t.TempDir()
	earlier, err := lockAsBefore(upgraded)
	require.NoError(t, err)
	_, err = lockDir(upgraded)
	require.ErrorContains(t, err, "another node is running")
	require.NoError(t, earlier.Close())

	for _, dir := range []string{upgraded, upgraded, t.TempDir()} {
		lock, err := lockDir(dir)
		require.NoError(t, err)
		require.NoError(t, lock.Close())
		_, err = lockAsBefore(dir)
		require.Error(t, err)
	}
}

func TestTheLastReleasesFolderOpensAndThenKeepsThatReleaseOut(t *testing.T) {
	dir := t.TempDir()
	guard := filepath.Join(dir, guardName)
	require.NoError(t, os.Symlink(earlierFormat, guard))
	lock, err := lockDir(dir)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
	mark, err := os.Readlink(guard)
	require.NoError(t, err)
	require.NotEqual(t, earlierFormat, mark)
}

func TestALaterReleasesFolderIsRefused(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Symlink("needs-a-newer-tidewell/format-4", filepath.Join(dir, guardName)))
	_, err := lockDir(dir)
	require.ErrorContains(t, err, "a later release")
}
