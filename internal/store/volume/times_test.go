package volume

import (
	"bytes"
	"math"
	"os"
	"os/exec"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func mountForApp(t *testing.T, store *Store, storesBirths bool) *fixture {
	return mountWith(t, store, MountOptions{UID: testUID, StoresBirths: func() bool { return storesBirths }})
}

func (f *fixture) times(name string) Times {
	var st unix.Statx_t
	require.NoError(f.t, unix.Statx(unix.AT_FDCWD, f.path(name), unix.AT_SYMLINK_NOFOLLOW, unix.STATX_ALL, &st))
	require.NotZero(f.t, st.Mask&unix.STATX_BTIME)
	return Times{st.Btime.Sec*1e9 + int64(st.Btime.Nsec), st.Atime.Sec*1e9 + int64(st.Atime.Nsec)}
}

func TestTimesSurviveSleepsCopiesDiffsAndBackups(t *testing.T) {
	t.Parallel()
	began := time.Now().UnixNano()
	f, want := mountForApp(t, openStore(t, t.TempDir(), Options{}), true), map[string]Times{}
	require.Greater(t, f.times(".").BirthNS, began)
	requireTimes := func(on *fixture, under string) {
		t.Helper()
		for name, times := range want {
			require.Equal(t, times, on.times(path.Join(under, name)), name)
		}
	}
	require.NoError(t, os.Mkdir(f.path("folder"), 0o755))
	require.NoError(t, os.Symlink("nowhere", f.path("link")))
	f.write("draft", []byte("x"))
	born := f.times("draft").BirthNS
	require.Greater(t, born, began)
	f.sleep()
	require.NoError(t, os.Rename(f.path("draft"), f.path("folder/sparse")))
	require.NoError(t, os.Truncate(f.path("folder/sparse"), 1<<20))
	require.NoError(t, os.Chtimes(f.path("folder/sparse"), time.Unix(1e9, 5), time.Unix(1e9, 0)))
	want["folder"], want["link"], want["folder/sparse"] = f.times("folder"), f.times("link"), Times{born, 1e18 + 5}
	f.sleep()
	requireTimes(f, ".")

	var stream, archive bytes.Buffer
	snapshot, err := f.store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	require.NoError(t, snapshot.WriteTar(t.Context(), &archive, "none"))
	require.NoError(t, os.Mkdir(f.path("staged"), 0o755))
	untar := exec.Command("tar", "-x", "--no-same-owner", "-C", f.path("staged"))
	untar.Stdin = bytes.NewReader(archive.Bytes())
	warnings, err := untar.CombinedOutput()
	require.NoError(t, err)
	require.Empty(t, string(warnings))
	require.NotEqual(t, want["link"], f.times("staged/link"))
	for name, times := range ReadTimes(&archive) {
		require.NoError(t, f.SetTimes(path.Join("staged", name), times))
	}
	requireTimes(f, "staged")
	require.NoError(t, f.Flush(t.Context()))

	replica := openStore(t, t.TempDir(), Options{})
	_, err = snapshot.WriteTo(&stream)
	require.NoError(t, err)
	require.NoError(t, replica.Restore(&stream))
	diff, err := f.store.Diff(replica.Index())
	require.NoError(t, err)
	defer diff.Close()
	_, err = diff.WriteTo(&stream)
	require.NoError(t, err)
	require.NoError(t, replica.Patch(&stream))
	other := mountForApp(t, replica, true)
	requireTimes(other, ".")
	requireTimes(other, "staged")
}

func TestAFileWithNoStoredBirthIsNeverDatedEarly(t *testing.T) {
	t.Parallel()
	f := mountForApp(t, openStore(t, t.TempDir(), Options{}), false)
	f.write("rewritten", []byte("x"))
	f.write("unzipped", []byte("x"))
	born := f.times("rewritten").BirthNS
	f.write("rewritten", []byte("y"))
	require.NoError(t, os.Chtimes(f.path("unzipped"), time.Unix(0, 0), time.Unix(0, 0)))
	f.sleep()
	require.Zero(t, f.store.state.Births, "an earlier release can read every batch")
	require.Equal(t, born, f.times("rewritten").BirthNS)
	guessed := f.times("unzipped").BirthNS
	require.Greater(t, guessed, born)
	require.InDelta(t, born, f.times(".").AccessNS, float64(time.Hour))

	f.opts.StoresBirths = func() bool { return true }
	f.sleep()
	f.write("unzipped", []byte("y"))
	f.sleep()
	require.Equal(t, guessed, f.times("unzipped").BirthNS)
}

func TestAReadMovesTheTimeOfAccess(t *testing.T) {
	t.Parallel()
	f, content := mountForApp(t, openStore(t, t.TempDir(), Options{}), true), randomBytes(2*blockBytes)
	f.write("a", content)
	f.requireContent("a", content) // so it is cached
	require.Empty(t, f.fs.idleFiles(time.Now()))
	require.Len(t, f.fs.idleFiles(time.Now().Add(2*accessLag)), 1)
	require.NoError(t, os.Chtimes(f.path("a"), time.Now().AddDate(0, -2, 0), time.Time{}))
	before, batches := time.Now().UnixNano(), len(f.log.history())
	f.requireContent("a", content)
	read := f.times("a").AccessNS
	require.Greater(t, read, before)
	require.Len(t, f.log.history(), batches, "a read commits nothing")

	f.sleep()
	f.requireContent("a", content)
	require.Equal(t, read, f.times("a").AccessNS)
	f.sleep()
	require.Len(t, f.log.history(), batches+1, "nor does a wake that reads it again")
}

func TestTimesBeyondTheRangeBecomeItsEnds(t *testing.T) {
	t.Parallel()
	f := mountForApp(t, openStore(t, t.TempDir(), Options{}), true)
	f.write("file", nil)
	for seconds, year := range map[int64]int{13_569_465_600: 2262, math.MaxInt64: 2262, -13_569_465_600: 1677, -1: 1969} {
		require.NoError(t, unix.UtimesNano(f.path("file"), []unix.Timespec{{Sec: seconds}, {Sec: seconds}}))
		f.sleep()
		var st unix.Stat_t
		require.NoError(t, unix.Stat(f.path("file"), &st))
		require.Equal(t, year, time.Unix(st.Mtim.Unix()).UTC().Year(), seconds)
		require.Equal(t, st.Mtim, st.Atim, seconds)
	}
}
