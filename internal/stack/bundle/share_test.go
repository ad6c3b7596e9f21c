package bundle_test

import (
	"archive/tar"
	"bytes"
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tidewell/internal/app"
	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/mask"
)

var library = strings.Repeat("library ", 1<<17)

func receive(t require.TestingT, store *bundle.Store, tree bundle.Tree, files map[string]string, modified time.Time) string {
	dir, err := store.Scratch()
	require.NoError(t, err)
	defer store.Discard(dir)
	for name, content := range files {
		name = filepath.Join(dir, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(name), 0o755))
		require.NoError(t, os.WriteFile(name, []byte(content), 0o644))
		require.NoError(t, os.Chtimes(name, modified, modified))
	}
	tree.Root, err = os.OpenRoot(dir)
	require.NoError(t, err)
	defer tree.Root.Close()
	digest, err := store.ReceiveTree(context.Background(), tree, 0)
	require.NoError(t, err)
	return digest
}

func contents(t require.TestingT, dir string) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			content, _ := os.ReadFile(filepath.Join(dir, name))
			files[name] = string(content)
		}
		return err
	}))
	return files
}

func stat(t require.TestingT, store *bundle.Store, digest, name string) fs.FileInfo {
	dir, _ := store.Dir(digest)
	info, err := os.Stat(filepath.Join(dir, name))
	require.NoError(t, err)
	return info
}

func TestAReleaseBorrowsOnEveryNodeAndKeepsItsLenders(t *testing.T) {
	t.Parallel()
	peers := peertest.New(t, 2)
	store, other := open(t, peers[0]), open(t, peers[1])
	runtime, err := store.Put(archiveOf(t, file("bin/node")), "")
	require.NoError(t, err)
	tree := bundle.Tree{Parts: map[string]string{"own/node": runtime}}
	first := receive(t, store, tree, map[string]string{"lib/a": library, "main": "one", "x.py": "x"}, time.Unix(1e9, 0))
	tree.After = first
	second := receive(t, store, tree, map[string]string{"lib/a": library, "main": "two", "x.py": "x"}, time.Unix(2e9, 0))
	want := map[string]string{"lib/a": library, "main": "two", "x.py": "x", "own/node/bin/node": "xxx"}

	dir, err := other.Ensure(t.Context(), second, []peer.ID{1})
	require.NoError(t, err)
	require.NoError(t, other.Collect(ledger.Needs{Releases: []app.Release{{Bundle: second}}}, 0))
	require.Equal(t, want, contents(t, dir))
	require.True(t, os.SameFile(stat(t, other, first, "lib/a"), stat(t, other, second, "lib/a")))
	require.True(t, os.SameFile(stat(t, other, runtime, "bin/node"), stat(t, other, second, "own/node/bin/node")))
	require.EqualValues(t, 2e9, stat(t, other, second, "x.py").ModTime().Unix(), "its bytecode names this time")
	require.Less(t, other.Size(second), int64(len(library)/10))

	require.NoError(t, os.WriteFile(filepath.Join(dir, "lib/a"), []byte("damaged"), 0o644))
	_, err = other.Mend(t.Context(), second, nil, 0)
	require.NoError(t, err)
	require.Equal(t, want, contents(t, dir))

	private := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, other.Extract(t.Context(), second, private))
	require.NoError(t, os.WriteFile(filepath.Join(private, "lib/a"), nil, 0o644))
	require.Equal(t, want, contents(t, dir))

	require.NoError(t, other.Collect(ledger.Needs{}, 0))
	_, kept := other.Dir(first)
	require.False(t, kept)
}

func TestAnUploadCannotBorrow(t *testing.T) {
	t.Parallel()
	store := open(t, nil)
	secret, err := store.Put(archiveOf(t, file("a")), "")
	require.NoError(t, err)
	loan := tar.Header{Name: "a", Typeflag: tar.TypeLink, Linkname: "/" + secret + "/a"}
	lenders := tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{"TIDEWELL.lenders": secret}}
	for _, headers := range [][]tar.Header{{loan}, {lenders, loan}} {
		_, err = store.Receive(t.Context(), archiveOf(t, headers...), "", 0)
		require.ErrorIs(t, err, bundle.ErrInvalid)
	}
	_, err = store.Put(archiveOf(t, lenders, loan), "")
	require.NoError(t, err, "a node may")
}

func TestEachReleaseHasItsOwnFilesAndNoChangeGoesBackInTime(t *testing.T) {
	t.Parallel()
	store := open(t, nil)
	releases := rapid.SliceOfN(rapid.MapOfN(rapid.SampledFrom([]string{"a", "b", "d/a"}), rapid.SampledFrom([]string{"", "1", "2"}), 2, 3), 12, 12)
	noise := make([]byte, len(library))
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for seed := range 4 {
		// Beside a library that packs to nothing each release is large, and becomes the next one's parent.
		library, mostLenders := library, 8
		if seed > 0 {
			library, mostLenders = string(noise), 1
		}
		var tree bundle.Tree
		var before map[string]string
		for i, files := range releases.Example(seed) {
			files["lib"] = library
			now := time.Unix(int64(1e9+i), 0)
			tree.After = receive(t, store, tree, files, now)
			dir, _ := store.Dir(tree.After)
			require.Equal(t, files, contents(t, dir))
			require.LessOrEqual(t, len(store.WithLenders([]string{tree.After})), 1+mostLenders)
			for name, content := range files {
				if old, was := before[name]; !was || old != content {
					require.Equal(t, now, stat(t, store, tree.After, name).ModTime(), name)
				}
			}
			before = files
		}
	}
}

func TestMasksAreMendedWithTheirFilesAndAnUploadLendsNothing(t *testing.T) {
	t.Parallel()
	store, files := open(t, nil), map[string]string{"lib/a": library, "b": "b"}
	source := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "a"), []byte(library), 0o644))
	var archive bytes.Buffer
	require.NoError(t, bundle.Pack(&archive, source, nil))
	upload, err := store.Receive(t.Context(), &archive, "", 0)
	require.NoError(t, err)
	require.False(t, store.Borrows(receive(t, store, bundle.Tree{After: upload}, map[string]string{"a": library}, time.Unix(1e9, 0))))

	digest := receive(t, store, bundle.Tree{}, files, time.Unix(1e9, 0))
	dir, _ := store.Dir(digest)
	masks, isMasked := mask.Of(dir)
	require.True(t, isMasked)
	mend := func() []string {
		mended, err := store.Mend(t.Context(), digest, nil, 0)
		require.NoError(t, err)
		return mended
	}
	look := func() fs.FileInfo { return stat(t, store, digest, "../masks/lib/a") }
	first := look()
	require.Empty(t, mend())
	require.NoError(t, os.WriteFile(filepath.Join(dir, "lib/a"), nil, 0o644))
	require.Equal(t, []string{"lib/a"}, mend())
	require.False(t, os.SameFile(first, look()), "or an app that holds the damaged file would not be found")
	for _, damage := range []func() error{func() error { return os.Truncate(masks+"/lib/a", 1) }, func() error { return os.RemoveAll(masks) }} {
		require.NoError(t, damage())
		require.NotEmpty(t, mend())
		require.Equal(t, []any{first.Size(), first.Mode(), first.ModTime()}, []any{look().Size(), look().Mode(), look().ModTime()})
	}
}
