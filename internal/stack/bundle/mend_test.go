package bundle_test

import (
	"archive/tar"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/damage/damagetest"
	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
	"tidewell/internal/stack/bundle"
)

func TestDamageIsMendedInPlace(t *testing.T) {
	write := func(name, content string) func() error {
		return func() error { return os.WriteFile(name, []byte(content), 0o644) }
	}
	remove := func(name string) func() error { return func() error { return os.RemoveAll(name) } }
	for name, c := range map[string]struct {
		damage []func() error
		mended []string
	}{
		"nothing":           {},
		"a changed byte":    {[]func() error{write("lib/b", "xyx")}, []string{"lib/b"}},
		"a linked file":     {[]func() error{write("a", "")}, []string{"a", "lib/hard"}},
		"a mode":            {[]func() error{func() error { return os.Chmod("lib/b", 0) }}, []string{"lib/b"}},
		"a folder and link": {[]func() error{remove("lib"), remove("soft")}, []string{"lib", "lib/b", "lib/hard", "soft"}},
		"the archive too":   {[]func() error{write("../archive.tar.zst", ""), write("lib/b", "xxxx")}, []string{"archive.tar.zst", "lib/b"}},
	} {
		t.Run(name, func(t *testing.T) {
			peers := peertest.New(t, 2)
			whole, store := open(t, peers[0]), open(t, peers[1])
			digest, err := whole.Put(archiveOf(t, file("a"), tar.Header{Name: "lib", Typeflag: tar.TypeDir, ModTime: time.Unix(1e9, 0)}, file("lib/b"), file("other/c"),
				tar.Header{Name: "lib/hard", Typeflag: tar.TypeLink, Linkname: "a"}, tar.Header{Name: "soft", Typeflag: tar.TypeSymlink, Linkname: "/etc"}), "")
			require.NoError(t, err)
			dir, err := store.Ensure(t.Context(), digest, []peer.ID{1})
			require.NoError(t, err)
			t.Chdir(dir) // like a running app, which holds the folder itself
			before := listing(t, ".")
			for _, damage := range c.damage {
				require.NoError(t, damage())
			}

			mended, err := store.Mend(t.Context(), digest, []peer.ID{1, 2}, time.Hour)
			require.NoError(t, err)
			require.Equal(t, c.mended, mended)
			require.Equal(t, before, listing(t, "."))
			for _, name := range []string{"a", "lib/b", "lib/hard", "other/c"} {
				content, _ := os.ReadFile(name)
				require.Equal(t, "xxx", string(content), name)
			}
			mended, err = store.Mend(t.Context(), digest, nil, 0)
			require.NoError(t, err)
			require.Empty(t, mended)
		})
	}
}

func TestMendRestsOnlyAfterASuccessAndTrustsNoDamagedArchive(t *testing.T) {
	store := open(t, nil)
	digest, err := store.Put(archiveOf(t, file("a")), "")
	require.NoError(t, err)
	dir, _ := store.Dir(digest)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "../archive.tar.zst"), archiveOf(t, tar.Header{Name: "a", Typeflag: tar.TypeReg}).Bytes(), 0o600))
	for range 2 {
		_, err = store.Mend(t.Context(), digest, nil, time.Hour)
		require.ErrorIs(t, err, bundle.ErrMissing)
	}
	content, _ := os.ReadFile(filepath.Join(dir, "a"))
	require.Equal(t, "xxx", string(content))

	_, err = store.Put(archiveOf(t, file("a")), digest)
	require.NoError(t, err)
	for range 2 {
		mended, err := store.Mend(t.Context(), digest, nil, time.Hour)
		require.NoError(t, err)
		require.Empty(t, mended)
		require.NoError(t, os.RemoveAll(filepath.Join(dir, "a")))
	}
}

func TestAMendThatIsShortOfDescriptorsRemovesNothing(t *testing.T) {
	store := open(t, nil)
	digest, err := store.Put(archiveOf(t, file("a"), file("deep/er/damaged"), file("deep/er/still/good")), "")
	require.NoError(t, err)
	dir, _ := store.Dir(digest)
	require.NoError(t, os.WriteFile(dir+"/deep/er/damaged", []byte("xyx"), 0o644))
	for left := range 12 {
		end := damagetest.LeaveDescriptors(t, left)
		mended, _ := store.Mend(t.Context(), digest, nil, 0)
		end()
		require.Subset(t, []string{"deep/er/damaged"}, mended)
		for _, name := range []string{"a", "deep/er/damaged", "deep/er/still/good"} {
			require.FileExists(t, filepath.Join(dir, name), "with %d descriptors", left)
		}
	}
	content, _ := os.ReadFile(dir + "/deep/er/damaged")
	require.Equal(t, "xxx", string(content))
}
