package volume

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// reopenBlocks swaps the descriptor under the store's block file for one of path.
func reopenBlocks(t *testing.T, store *Store, path string, flags int) {
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(fd)
	links, _ := filepath.Glob("/proc/self/fd/*")
	for _, link := range links {
		if target, _ := os.Readlink(link); target == blocksPath(store.dir, 0) && link != fdPath(fd) {
			number, err := strconv.Atoi(filepath.Base(link))
			require.NoError(t, err)
			require.NoError(t, unix.Dup3(fd, number, unix.O_CLOEXEC))
			return
		}
	}
	require.Fail(t, "the block file is not open")
}

func TestNothingCommitsAfterAFailedRead(t *testing.T) {
	for name, spoil := range map[string]func(*testing.T, *fixture){
		"no replica has the block": func(t *testing.T, f *fixture) { flipByte(t, blocksPath(f.store.dir, 0), 7*blockBytes) },
		"an error that is no damage": func(t *testing.T, f *fixture) {
			reopenBlocks(t, f.store, blocksPath(f.store.dir, 0), unix.O_WRONLY)
		},
	} {
		t.Run(name, func(t *testing.T) {
			losses := make(chan error, 100)
			f := mountWith(t, openStore(t, t.TempDir(), Options{}), MountOptions{UID: testUID, OnLoss: func(err error) { losses <- err }})
			f.write("log", randomBytes(100<<10))
			f.sleep()
			file, index := f.create("log"), f.store.Index()
			spoil(t, f)

			_, err := file.ReadAt(make([]byte, 100<<10), 0)
			require.ErrorIs(t, err, unix.EIO)
			require.NotEmpty(t, losses, "the program heard of it before the mount's owner")
			require.ErrorIs(t, <-losses, ErrReplicaFailed)
			require.Error(t, writeSynced(f.path("log"), randomBytes(blockBytes)))
			require.Equal(t, index, f.store.Index())
		})
	}
}

func TestAHealedBlockIsServedThoughItCannotBeStored(t *testing.T) {
	f := newFixture(t)
	content := randomBytes(100 << 10)
	f.write("file", content)
	other := copyBySnapshot(t, f.store)
	f.store.opts.FetchBlock = func(_ context.Context, id BlockID) ([]byte, error) { return other.ReadBlock(id) }
	f.sleep()
	flipByte(t, blocksPath(f.store.dir, 0), 7*blockBytes)
	reopenBlocks(t, f.store, blocksPath(f.store.dir, 0), unix.O_RDONLY)
	f.requireContent("file", content)
}

func TestACheckpointThatTheDiskCannotReadIsDamage(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, os.Symlink("/proc/self/mem", filepath.Join(dir, checkpointName))) // its first page gives EIO
	_, err := Open(dir, Options{})
	require.ErrorIs(t, err, ErrCorrupt)
}
