package kept

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tidewell/internal/damage/damagetest"
)

func openStore(t *testing.T, dir string) *Store {
	s, err := Open(dir, func(string) bool { return true }, nil, slog.Default())
	require.NoError(t, err)
	t.Cleanup(s.Close)
	return s
}

func install(t *testing.T, path, content string) Digest {
	require.NoError(t, os.WriteFile(path+".new", []byte(content), 0o644))
	require.NoError(t, os.Rename(path+".new", path))
	return xxh3.HashString128(content).Bytes()
}

func TestACopyOutlivesItsFileAndTheNode(t *testing.T) {
	dir, path := t.TempDir(), filepath.Join(t.TempDir(), "lib.so")
	digest := install(t, path, "old")
	written := openStore(t, dir).Keep(digest, path)
	install(t, path, "new")
	require.NoError(t, written())

	file, err := openStore(t, dir).Open(digest)
	require.NoError(t, err)
	defer file.Close()
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
}

func TestWrongContentIsNeitherTakenNorServed(t *testing.T) {
	dir, path := t.TempDir(), filepath.Join(t.TempDir(), "lib.so")
	s, digest := openStore(t, dir), install(t, path, "right")
	require.Error(t, s.Put(digest, strings.NewReader("wrong")))
	require.False(t, s.Want(digest))

	require.NoError(t, s.Keep(digest, path)())
	install(t, filepath.Join(dir, digest.String()), "wrong")
	_, err := s.Open(digest)
	require.Error(t, err)

	require.NoError(t, s.Keep(digest, path)())
	file, err := s.Open(digest)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestACopyThatCannotBeCheckedIsNotForgotten(t *testing.T) {
	s, digest := openStore(t, t.TempDir()), xxh3.HashString128("right").Bytes()
	require.NoError(t, s.Put(digest, strings.NewReader("right")))
	digests.Purge()
	for left := range 2 {
		end := damagetest.LeaveDescriptors(t, left)
		_, err := s.Open(digest)
		end()
		require.Error(t, err)
		require.True(t, s.Want(digest))
	}
}

func TestOnlyUnwantedCopiesGo(t *testing.T) {
	dir, modules := t.TempDir(), t.TempDir()
	s, path := openStore(t, dir), filepath.Join(modules, "lib.so")
	wanted := install(t, path, "content")
	require.NoError(t, s.Keep(wanted, path)())
	unpacked, err := s.Libraries(s.KeepLibraries(modules))
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(unpacked, "lib.so"))

	since := time.Now()
	require.True(t, s.Want(wanted))
	require.NoError(t, s.Collect(since))
	left, _ := filepath.Glob(dir + "/*")
	require.Equal(t, []string{filepath.Join(dir, wanted.String())}, left)
}

func BenchmarkIsInstalled(b *testing.B) {
	file := File{Path: "/usr/lib/x86_64-linux-gnu/libc.so.6"}
	info, err := os.Stat(file.Path)
	require.NoError(b, err)
	file.SizeBytes, file.ModifiedNs = info.Size(), info.ModTime().UnixNano()
	for b.Loop() {
		if !file.IsInstalled() {
			b.Fatal("it is installed")
		}
	}
}

func TestALaterCopyUsesTheSandboxsFileOnlyIfItIsNotInstalled(t *testing.T) {
	s, path, link := openStore(t, t.TempDir()), filepath.Join(t.TempDir(), "lib.so"), filepath.Join(t.TempDir(), "link")
	installed := File{Path: path, SizeBytes: 3, Digest: install(t, path, "new")}
	s.KeepLater(installed, link) // which does not exist yet
	former := File{Path: path, SizeBytes: 3, Digest: install(t, link, "old")}
	s.KeepLater(former, link)
	for _, want := range []File{installed, former} {
		file, err := s.Open(want.Digest)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}
