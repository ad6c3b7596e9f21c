package bundle_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/mask"
)

const large, small = "node_modules/a/large", "node_modules/a/small"

var unpackable = func() string {
	content := make([]byte, 2<<20)
	_, _ = rand.Read(content)
	return string(content)
}()

func appNamed(name string) map[string]string {
	return map[string]string{large: unpackable, small: "small", "node_modules/a/empty": "", "main": name, "settings": "the same"}
}

func pooled(t *testing.T, store *bundle.Store, after string, files map[string]string, unix int64) string {
	digest := receive(t, store, bundle.Tree{After: after}, files, time.Unix(unix, 0))
	require.NoError(t, store.Pool(t.Context(), digest))
	return digest
}

func dirOf(store *bundle.Store, digest string) string {
	dir, _ := store.Dir(digest)
	return dir
}

// bytesBeside counts all that the store of a bundle's folder holds.
func bytesBeside(t *testing.T, dir string) (total int64) {
	counted := map[uint64]bool{}
	require.NoError(t, filepath.Walk(filepath.Join(dir, "../../.."), func(_ string, info fs.FileInfo, err error) error {
		if stat := info.Sys().(*syscall.Stat_t); !info.IsDir() && !counted[stat.Ino] {
			total, counted[stat.Ino] = total+stat.Blocks*512, true
		}
		return err
	}))
	return total
}

func requireSound(t *testing.T, store *bundle.Store, digest string, files map[string]string, unix int64) {
	t.Helper()
	mended, err := store.Mend(t.Context(), digest, nil, 0)
	require.NoError(t, err)
	require.Empty(t, mended)
	require.True(t, files[large] == contents(t, dirOf(store, digest))[large])
	require.Equal(t, unix, mask.TimeOf(dirOf(store, digest), large).Unix())
}

func TestAppsStoreTheirPackagesOnceAndKeepTheirOwnTimesAndSizes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	store, err := bundle.Open(dir, nil)
	require.NoError(t, err)
	one := pooled(t, store, "", appNamed("one"), 1e9)
	two := receive(t, store, bundle.Tree{}, appNamed("two"), time.Unix(2e9, 0))
	var before, after bytes.Buffer
	size, shown := store.Size(two), listing(t, filepath.Join(dirOf(store, two), "../masks"))
	require.NoError(t, store.Export(two, &before))

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, store.Pool(cancelled, two))
	require.NoError(t, store.Pool(t.Context(), two))
	for name, isShared := range map[string]bool{large: true, small: true, "settings": false} {
		require.Equal(t, isShared, os.SameFile(stat(t, store, one, name), stat(t, store, two, name)), name)
	}
	require.Less(t, bytesBeside(t, dirOf(store, two)), int64(2*len(unpackable)+200<<10), "once unpacked, and once in the archives")

	store, err = bundle.Open(dir, nil)
	require.NoError(t, err)
	require.NoError(t, store.Export(two, &after))
	require.True(t, bytes.Equal(before.Bytes(), after.Bytes()))
	require.Equal(t, size, store.Size(two))
	require.True(t, store.ArrivedWithin(two, time.Hour))
	requireSound(t, store, one, appNamed("one"), 1e9)
	requireSound(t, store, two, appNamed("two"), 2e9)
	require.Equal(t, shown, listing(t, filepath.Join(dirOf(store, two), "../masks")))

	files := dirOf(store, two)
	require.NoError(t, store.Collect(ledger.Needs{Releases: []app.Release{{Bundle: two}}}, 0))
	requireSound(t, store, two, appNamed("two"), 2e9)
	require.NoError(t, store.Collect(ledger.Needs{}, 0))
	require.Zero(t, bytesBeside(t, files))
}

func TestWhatIsMadeFromAPooledReleaseHasItsTimes(t *testing.T) {
	t.Parallel()
	peers := peertest.New(t, 2)
	store, other := open(t, peers[0]), open(t, peers[1])
	pooled(t, store, "", appNamed("stranger"), 1e9)
	first := pooled(t, store, "", appNamed("one"), 2e9)
	second := pooled(t, store, first, appNamed("two"), 3e9)
	require.True(t, store.Borrows(second))
	requireSound(t, store, second, appNamed("two"), 2e9)
	_, err := other.Ensure(t.Context(), second, []peer.ID{1})
	require.NoError(t, err)
	requireSound(t, other, second, appNamed("two"), 2e9)
	private := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, store.Extract(t.Context(), second, private))
	require.EqualValues(t, 2e9, mask.TimeOf(private, large).Unix())

	changed := appNamed("three")
	changed[small] = "other"
	back := pooled(t, store, pooled(t, store, second, changed, 4e9), appNamed("four"), 5e9)
	require.GreaterOrEqual(t, mask.TimeOf(dirOf(store, pooled(t, store, back, appNamed("five"), 6e9)), small).Unix(), int64(5e9), "a time never goes back")
}

func TestDamageInThePoolIsMendedInEveryAppAndReachesNoNewOne(t *testing.T) {
	t.Parallel()
	peers := peertest.New(t, 2)
	store, other := open(t, peers[0]), open(t, peers[1])
	apps := []string{pooled(t, store, "", appNamed("one"), 1e9), pooled(t, store, "", appNamed("two"), 1e9)}
	for _, digest := range apps {
		_, err := other.Ensure(t.Context(), digest, []peer.ID{1})
		require.NoError(t, err)
		requireSound(t, store, digest, appNamed(""), 1e9)
	}
	pieces, _ := filepath.Glob(filepath.Join(dirOf(store, apps[0]), "../archive/[0-9]*"))
	for _, name := range append(pieces, filepath.Join(dirOf(store, apps[0]), large)) {
		file, err := os.OpenFile(name, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damaged"), 1000)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	entries, _ := filepath.Glob(filepath.Join(dirOf(store, apps[0]), "../../../pool/*/*"))
	for _, entry := range entries { // so that none is healed in place
		require.NoError(t, os.Remove(entry))
	}
	fresh := pooled(t, store, "", appNamed("three"), 1e9)
	requireSound(t, store, fresh, appNamed(""), 1e9)

	time.Sleep(20 * time.Millisecond)                      // for the coarse clock that dates files
	for i, maxAge := range []time.Duration{0, time.Hour} { // the second has just been checked
		mended, err := store.Mend(t.Context(), apps[i], []peer.ID{2}, maxAge)
		require.NoError(t, err)
		require.Equal(t, []string{"archive.tar.zst", large}, mended)
		require.NoError(t, store.Pool(t.Context(), apps[i]))
		requireSound(t, store, apps[i], appNamed(""), 1e9)
		require.True(t, os.SameFile(stat(t, store, fresh, large), stat(t, store, apps[i], large)))
	}
	require.NoError(t, store.Collect(ledger.Needs{Releases: []app.Release{{Bundle: apps[0]}, {Bundle: apps[1]}, {Bundle: fresh}}}, 0))
	require.Less(t, bytesBeside(t, dirOf(store, fresh)), int64(2*len(unpackable)+200<<10))
}

func TestDamageInThePoolEndsForAllAppsOnceItIsFound(t *testing.T) {
	t.Parallel()
	store := open(t, nil)
	one, two := pooled(t, store, "", appNamed("one"), 1e9), pooled(t, store, "", appNamed("two"), 1e9)
	for name, find := range map[string]func(){
		"by a check":  func() { _, _ = store.Mend(t.Context(), one, nil, 0) },
		"by a deploy": func() { pooled(t, store, "", appNamed("three"), 1e9) },
	} {
		require.NoError(t, store.Pool(t.Context(), one))
		require.NoError(t, os.WriteFile(filepath.Join(dirOf(store, two), small), []byte("damaged, and longer"), 0o644))
		find()
		require.Equal(t, "small", contents(t, dirOf(store, two))[small], name)
		requireSound(t, store, two, appNamed(""), 1e9)
	}
}

func TestAnUploadIsNeverPooled(t *testing.T) {
	t.Parallel()
	store := open(t, nil)
	built := pooled(t, store, "", map[string]string{large: unpackable, small: "xxx"}, 1e9)
	upload, err := store.Receive(t.Context(), archiveOf(t, file(small)), "", 0)
	require.NoError(t, err)
	require.NoError(t, store.Pool(t.Context(), upload))
	require.False(t, os.SameFile(stat(t, store, built, small), stat(t, store, upload, small)), "its app sees its very inodes")
}
