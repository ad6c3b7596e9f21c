package volume

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const chunkBytes = 50_000

// fill appends to a new file until a write fails, and returns what the writes had accepted.
func (f *fixture) fill(name string, mostBytes int) (file *os.File, accepted []byte) {
	asTenant(func() {
		file = f.create(name)
		var err error
		for err == nil {
			chunk, n := randomBytes(chunkBytes), 0
			n, err = file.Write(chunk)
			accepted = append(accepted, chunk[:n]...)
			require.Less(f.t, len(accepted), mostBytes, "the limit does not hold")
		}
		require.ErrorIs(f.t, err, unix.ENOSPC)
	})
	return file, accepted
}

func TestWhatAFullVolumeAcceptedIsStored(t *testing.T) {
	const quota = 3 * maxDirtyBytes // so a database starts out with the cache
	eachKind(t, MountOptions{QuotaBytes: quota}, func(t *testing.T, f *fixture) {
		f.log.forget = true
		file, accepted := f.fill("big", quota+maxDirtyBytes)
		require.Greater(t, len(accepted), quota-chunkBytes-2*blockBytes)
		require.NoError(t, file.Sync())
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		f.requireContent("big", accepted)
		f.sleep()
		f.requireContent("big", accepted)
		asTenant(func() { f.write("big", accepted[:1<<20]) }) // writing inside a file needs no room
	})
}

func TestRoomComesBackAtOnce(t *testing.T) {
	eachKind(t, MountOptions{QuotaBytes: 256 << 10}, func(t *testing.T, f *fixture) {
		for range 200 {
			file, accepted := f.fill("file", 256<<10)
			require.Greater(t, len(accepted), 248<<10-chunkBytes)
			require.NoError(t, errors.Join(file.Close(), unix.Unlink(f.path("file"))))
		}
	})
}

// A starved node reads late that the kernel has forgotten a deleted file.
func TestRoomOfAFileThatIsForgottenLateIsWaitedFor(t *testing.T) {
	f := &fileSystem{nodes: map[uint64]*node{2: {number: 2, lookups: 1, attr: attr{mode: unix.S_IFREG}}}}
	synctest.Test(t, func(t *testing.T) {
		require.False(t, f.roomIsComing(2), "a file that is being written is open")
		time.Sleep(time.Minute)
		require.True(t, f.roomIsComing(rootInode), "the wait begins with the need")
		time.Sleep(forgetPatience / 2)
		require.True(t, f.roomIsComing(rootInode))
		time.Sleep(forgetPatience / 2)
		require.False(t, f.roomIsComing(rootInode), "a file that stays open is waited for once")
	})
}

func TestADatabasesPageIsRefusedWhole(t *testing.T) {
	f := mountWith(t, openStore(t, t.TempDir(), Options{}), MountOptions{UID: testUID, QuotaBytes: 2*blockBytes + entryCostBytes, Overdraft: asDatabase})
	asTenant(func() {
		written, err := f.create("table").Write(randomBytes(2 * blockBytes))
		require.ErrorIs(t, err, unix.ENOSPC)
		require.Zero(t, written)
	})
}

func TestHolesAreFreeAndReservedBlocksAreNot(t *testing.T) {
	f := newFixture(t)
	f.SetQuota(200 << 20)
	sparse, reserved := f.create("sparse"), f.create("reserved")
	require.NoError(t, sparse.Truncate(1<<40))
	require.ErrorIs(t, unix.Fallocate(int(reserved.Fd()), 0, 0, 200<<20), unix.ENOSPC)
	require.Less(t, f.usedBytes(), int64(1<<20))
	require.NoError(t, unix.Fallocate(int(reserved.Fd()), 0, 0, 199<<20))
	f.sleep()
	require.Less(t, diskBytes(t, f.store), int64(2<<20))
	f.SetQuota(200 << 20)
	f.fill("rest", 1<<20)
	_, err := f.create("sparse").WriteAt([]byte("x"), 1<<30)
	require.ErrorIs(t, err, unix.ENOSPC)
	f.write("reserved", randomBytes(4<<20))
}

// On a local disk the program would get SIGBUS.
func TestStoresIntoAMappedHoleAreKeptOrEndTheMount(t *testing.T) {
	var lost atomic.Bool
	f := mountWith(t, openStore(t, t.TempDir(), Options{}), MountOptions{QuotaBytes: 1 << 20, OnLoss: func(error) { lost.Store(true) }})
	f.log.forget = true
	file, kept := f.create("mapped"), randomBytes(4<<20)
	require.NoError(t, file.Truncate(int64(len(kept))))
	require.NoError(t, storeMapped(int(file.Fd()), 0, kept, unix.MS_SYNC))
	require.False(t, lost.Load())

	other := f.create("mapped")
	require.NoError(t, other.Truncate(2*mappedOverdraftBytes))
	require.Error(t, storeMapped(int(other.Fd()), int64(len(kept)), randomBytes(mappedOverdraftBytes), unix.MS_SYNC))
	require.True(t, lost.Load())
	require.Error(t, other.Sync(), "a second sync must not succeed")
	f.remount()
	got := make([]byte, len(kept))
	_, err := io.ReadFull(f.create("mapped"), got)
	require.NoError(t, err)
	require.Equal(t, kept, got)
}

func TestAVolumeLeavesRoomOnADiskThatIsReportedLate(t *testing.T) {
	const freeBytes = 192 << 20
	eachKind(t, MountOptions{QuotaBytes: 10 << 30, DiskFree: func() int64 { return freeBytes }}, func(t *testing.T, f *fixture) {
		f.log.forget = true
		_, accepted := f.fill("big", freeBytes)
		require.Greater(t, len(accepted), freeBytes/2-1<<20)
	})
}

// An earlier release counted a file by its length, and left the end of its record zero.
func TestFilesWithoutABlockCountKeepTheirCost(t *testing.T) {
	f := newFixture(t)
	content := append(randomBytes(blockBytes), make([]byte, 9*blockBytes)...)
	f.write("old", content[:blockBytes])
	require.NoError(t, unix.Truncate(f.path("old"), int64(len(content))))
	require.NoError(t, f.Flush(t.Context()))
	require.NoError(t, f.store.viewInode(2, func(n *inode) error {
		n.dense, n.content.Held = true, 0
		f.store.state.UsedBytes += 9 * blockBytes
		return nil
	}))
	f.sleep()
	f.SetQuota(f.usedBytes())
	f.requireContent("old", content)
	f.write("old", randomBytes(len(content)))
	require.ErrorIs(t, unix.Truncate(f.path("old"), 1<<20), unix.ENOSPC)
	require.NoError(t, unix.Truncate(f.path("old"), 2*blockBytes))
	f.sleep()
	require.EqualValues(t, 3*blockBytes+entryCostBytes, f.store.UsedBytes())
}

func TestSmallAppendsAreSentOnce(t *testing.T) {
	f := newFixture(t)
	file, content := f.create("log"), randomBytes(100_000)
	for at := 0; at < len(content); at += 50 {
		_, err := file.Write(content[at : at+50])
		require.NoError(t, err)
	}
	f.sleep()
	f.requireContent("log", content)
	require.Less(t, f.log.bytes, 2*len(content))
}
