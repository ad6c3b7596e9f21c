package bundle_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/stack/ledger"
)

func open(t *testing.T, peers *peer.Transport) *bundle.Store {
	store, err := bundle.Open(t.TempDir(), peers)
	require.NoError(t, err)
	return store
}

func archiveOf(t testing.TB, headers ...tar.Header) *bytes.Buffer {
	var archive bytes.Buffer
	require.NoError(t, bundle.Write(&archive, func(w *tar.Writer) error {
		for _, header := range headers {
			require.NoError(t, w.WriteHeader(&header))
			_, _ = w.Write(bytes.Repeat([]byte("x"), int(header.Size)))
		}
		return nil
	}))
	return &archive
}

func file(name string) tar.Header { return tar.Header{Name: name, Typeflag: tar.TypeReg, Size: 3} }

func listing(t *testing.T, dir string) map[string]string {
	found := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, _ error) error {
		info, err := entry.Info()
		if found[name] = info.Mode().String(); entry.Type() != fs.ModeSymlink {
			found[name] += " " + info.ModTime().UTC().Format(time.DateOnly)
		}
		return err
	}))
	return found
}

func TestFolderIsPackedWithoutExcludedFilesAndStoredOnce(t *testing.T) {
	src := t.TempDir()
	for name, mode := range map[string]fs.FileMode{"run": 0o700, "lib/a.js": 0o600, "lib/a.log": 0o644, "keep.log": 0o666, "tmp/x": 0o644} {
		path := filepath.Join(src, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(name), mode))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Date(2020, 2, 3, 0, 0, 0, 0, time.UTC)))
	}
	require.NoError(t, os.Symlink("/etc/passwd", filepath.Join(src, "link")))
	for i, folder := range []string{".", "lib"} {
		require.NoError(t, os.Chtimes(filepath.Join(src, folder), time.Time{}, time.Date(2021+i, 4, 5, 0, 0, 0, 0, time.UTC)))
	}
	store := open(t, nil)
	put := func() string {
		var archive bytes.Buffer
		require.NoError(t, bundle.Pack(&archive, src, []string{"*.log", "!keep.log", "tmp/"}))
		digest, err := store.Put(&archive, "")
		require.NoError(t, err)
		return digest
	}
	digest := put()
	require.Equal(t, digest, put())
	dir, ok := store.Dir(digest)
	require.True(t, ok)
	require.Equal(t, map[string]string{
		".": "drwxr-xr-x 2021-04-05", "lib": "drwxr-xr-x 2022-04-05", "link": "Lrwxrwxrwx",
		"run": "-rwxr-xr-x 2020-02-03", "lib/a.js": "-rw-r--r-- 2020-02-03", "keep.log": "-rw-r--r-- 2020-02-03",
	}, listing(t, dir))
}

// Earlier clients date no folder, and an image need not list them.
func TestAFolderWithNoTimeTakesTheNewestInItsArchive(t *testing.T) {
	dir, older, newest := t.TempDir(), time.Unix(1e9, 0), time.Unix(15e8, 0)
	require.NoError(t, bundle.Unpack(archiveOf(t, tar.Header{Name: "undated", Typeflag: tar.TypeDir},
		tar.Header{Name: "implied/a", Typeflag: tar.TypeReg, Size: 3, ModTime: newest},
		tar.Header{Name: "link", Typeflag: tar.TypeSymlink, Linkname: "implied/a", ModTime: older}), dir))
	for name, want := range map[string]time.Time{".": newest, "undated": newest, "implied": newest, "implied/a": newest, "link": older} {
		info, err := os.Lstat(filepath.Join(dir, name))
		require.NoError(t, err)
		require.Equal(t, want, info.ModTime(), name)
	}
}

func TestAFarTimeInAReleaseDoesNotWrapAround(t *testing.T) {
	dir, far := t.TempDir(), time.Date(2400, 1, 1, 0, 0, 0, 0, time.UTC)
	require.NoError(t, bundle.Unpack(archiveOf(t, tar.Header{Name: "folder", Typeflag: tar.TypeDir, ModTime: far},
		tar.Header{Name: "a", Typeflag: tar.TypeReg, Size: 3, ModTime: far},
		tar.Header{Name: "link", Typeflag: tar.TypeSymlink, Linkname: "a", ModTime: far}), dir))
	for _, name := range []string{".", "folder", "a", "link"} {
		info, err := os.Lstat(filepath.Join(dir, name))
		require.NoError(t, err)
		require.Contains(t, []int{2038, 2262}, info.ModTime().Year(), name) // some file systems end earlier
	}
}

func TestArchivesCannotWriteOutsideTheirFolder(t *testing.T) {
	outside := t.TempDir()
	victim := filepath.Join(outside, "victim")
	require.NoError(t, os.WriteFile(victim, []byte("safe"), 0o600))
	before := listing(t, outside)
	link := func(kind byte, target string) tar.Header {
		return tar.Header{Name: "l", Typeflag: kind, Linkname: target}
	}
	for name, headers := range map[string][]tar.Header{
		"dot dot":               {file("a/../../new")},
		"absolute":              {file(filepath.Join(outside, "new"))},
		"through a link":        {link(tar.TypeSymlink, outside), file("l/new")},
		"through a dotted link": {link(tar.TypeSymlink, ".."), file("l/new")},
		"over a link":           {link(tar.TypeSymlink, victim), file("l")},
		"folder over a link":    {link(tar.TypeSymlink, outside), {Name: "l", Typeflag: tar.TypeDir}},
		"too deep":              {file(strings.Repeat("a/", 100_000) + "new")},
		"hard link":             {link(tar.TypeLink, "../victim")},
	} {
		dir := filepath.Join(outside, "app")
		require.ErrorIs(t, bundle.Unpack(archiveOf(t, headers...), dir), bundle.ErrInvalid, name)
		require.NoError(t, os.RemoveAll(dir))
		require.Equal(t, before, listing(t, outside), name)
		content, _ := os.ReadFile(victim)
		require.Equal(t, "safe", string(content), name)
	}
}

func TestFileOverTheLimitIsRefusedUnread(t *testing.T) {
	var header, archive bytes.Buffer
	require.NoError(t, tar.NewWriter(&header).WriteHeader(&tar.Header{Name: "huge", Typeflag: tar.TypeReg, Size: bundle.MaxUnpackedBytes + 1}))
	compressor, err := zstd.NewWriter(&archive)
	require.NoError(t, err)
	_, err = header.WriteTo(compressor)
	require.NoError(t, errors.Join(err, compressor.Close()))
	_, err = open(t, nil).Put(&archive, "")
	require.ErrorIs(t, err, bundle.ErrInvalid)
	require.ErrorContains(t, err, "over 8 GiB")
}

func TestPeersCopyBundles(t *testing.T) {
	peers := peertest.New(t, 4)
	var stores []*bundle.Store
	for _, transport := range peers {
		stores = append(stores, open(t, transport))
	}
	digest, err := stores[0].Put(archiveOf(t, file("a")), "")
	require.NoError(t, err)

	_, err = stores[3].Ensure(t.Context(), digest, []peer.ID{2, 3})
	require.ErrorIs(t, err, bundle.ErrMissing)
	require.NoError(t, peers[2].Close())
	require.NoError(t, stores[0].Replicate(t.Context(), digest, []peer.ID{1, 2, 3}), "two of three suffice")
	require.NoError(t, peers[0].Close())
	dir, err := stores[3].Ensure(t.Context(), digest, []peer.ID{1, 3, 2})
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(dir, "a"))
	require.Error(t, stores[1].Replicate(t.Context(), digest, []peer.ID{1, 2, 3}), "one of three does not")
}

func TestCollectSparesUsedAndFreshBundles(t *testing.T) {
	store := open(t, nil)
	used, _ := store.Put(archiveOf(t, file("a")), "")
	unused, _ := store.Put(archiveOf(t, file("b")), "")
	has := func(digest string) bool { _, ok := store.Dir(digest); return ok }
	require.NoError(t, store.Collect(ledger.Needs{}, time.Hour))
	require.True(t, has(used) && has(unused))
	require.NoError(t, store.Collect(ledger.Needs{Releases: []app.Release{{Bundle: used}}}, 0))
	require.True(t, has(used))
	require.False(t, has(unused))
}

func TestABundleOutlastsItsGraceWhileAnyDeployHoldsIt(t *testing.T) {
	store := open(t, nil)
	digest, err := store.Put(archiveOf(t, file("a")), "")
	require.NoError(t, err)
	dir, _ := store.Dir(digest)
	for _, letGo := range []func(){store.Hold(digest), store.Hold(digest)} {
		require.NoError(t, store.Collect(ledger.Needs{}, 0))
		require.DirExists(t, dir)
		letGo()
	}
	require.NoError(t, store.Collect(ledger.Needs{}, 0))
	require.NoDirExists(t, dir)
}

func TestTheTimeThatANodeWasDownIsNoGrace(t *testing.T) {
	store := open(t, nil)
	digest, err := store.Put(archiveOf(t, file("a")), "")
	require.NoError(t, err)
	dir, _ := store.Dir(digest)
	require.NoError(t, os.Chtimes(filepath.Dir(dir), time.Time{}, time.Now().Add(-2*time.Hour)))
	require.NoError(t, store.Collect(ledger.Needs{}, time.Hour))
	require.DirExists(t, dir)
}

func FuzzUnpack(f *testing.F) {
	f.Add(archiveOf(f, file("a/b"), tar.Header{Name: "l", Typeflag: tar.TypeSymlink, Linkname: ".."}).Bytes())
	f.Fuzz(func(t *testing.T, archive []byte) {
		parent := t.TempDir()
		_ = bundle.Unpack(bytes.NewReader(archive), filepath.Join(parent, "app"))
		entries, err := os.ReadDir(parent)
		require.NoError(t, err)
		require.Len(t, entries, 1)
	})
}
