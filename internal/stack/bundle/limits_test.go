package bundle_test

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/format"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/store/statefile"
)

func TestANegativeSizeLiftsNoLimit(t *testing.T) {
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		compressor, _ := zstd.NewWriter(w)
		archive := tar.NewWriter(compressor)
		_ = archive.WriteHeader(&tar.Header{Name: "d", Typeflag: tar.TypeDir, Size: -1 << 50, Format: tar.FormatGNU})
		_ = archive.WriteHeader(&tar.Header{Name: "big", Typeflag: tar.TypeReg, Size: bundle.MaxUnpackedBytes + 1})
		w.CloseWithError(compressor.Close())
	}()
	require.ErrorContains(t, bundle.Unpack(r, t.TempDir()), "GiB")
}

// atEnd calls a function once its reader has been read.
type atEnd struct {
	io.Reader
	call func()
}

func (a atEnd) Read(p []byte) (int, error) {
	n, err := a.Reader.Read(p)
	if err != nil {
		a.call()
	}
	return n, err
}

func TestAFoldersNameKeepsNoHeaderInMemory(t *testing.T) {
	const folders, padding = 200, 900 << 10
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		compressor, _ := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1))
		archive := tar.NewWriter(compressor)
		for i := range folders {
			_ = archive.WriteHeader(&tar.Header{Name: fmt.Sprint("d", i, strings.Repeat("/", padding), "."), Typeflag: tar.TypeDir, Format: tar.FormatGNU})
		}
		w.CloseWithError(compressor.Close())
	}()
	var heap runtime.MemStats
	require.NoError(t, bundle.Unpack(atEnd{r, func() { runtime.GC(); runtime.ReadMemStats(&heap) }}, t.TempDir()))
	require.NotZero(t, heap.HeapAlloc)
	require.Less(t, heap.HeapAlloc, uint64(folders*padding/2))
}

func TestATenantsBundlesLeaveRoomOnTheDisk(t *testing.T) {
	disk := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", disk, "tmpfs", 0, "size=100m"))
	defer func() { require.NoError(t, unix.Unmount(disk, unix.MNT_DETACH)) }()
	store, err := bundle.Open(disk, nil)
	require.NoError(t, err)
	sized := func(mib int64) io.Reader {
		return archiveOf(t, tar.Header{Name: "f", Typeflag: tar.TypeReg, Size: mib << 20})
	}
	_, err = store.Receive(t.Context(), sized(2), "", 100<<20)
	require.ErrorIs(t, err, bundle.ErrNoRoom, "one who holds much gets no more")
	digest, err := store.Receive(t.Context(), sized(2), "", 0)
	require.NoError(t, err)
	require.InDelta(t, 2<<20, store.Size(digest), 100<<10)
	_, err = store.Put(sized(90), "")
	require.ErrorIs(t, err, bundle.ErrNoRoom)
	free, _ := statefile.FreeBytes(disk)
	require.Greater(t, free, int64(90<<20))
}

func TestPackingEndsAtTheLimitOrWithItsCaller(t *testing.T) {
	store, dir := open(t, nil), t.TempDir()
	sparse, err := os.Create(filepath.Join(dir, "sparse"))
	require.NoError(t, err)
	defer sparse.Close()
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	root, err := os.OpenRoot(dir)
	require.NoError(t, err)
	defer root.Close()
	_, err = store.ReceiveTree(gone, bundle.Tree{Root: root}, 0)
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, sparse.Truncate(1<<40))
	_, err = store.ReceiveTree(t.Context(), bundle.Tree{Root: root}, 0)
	require.ErrorIs(t, err, bundle.ErrInvalid)
}

func TestADeepScratchFolderBarsNoStart(t *testing.T) {
	const descriptors = 200
	dir := t.TempDir()
	store, err := bundle.Open(dir, nil)
	require.NoError(t, err)
	scratch, err := store.Scratch()
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(scratch+strings.Repeat("/d", 2*descriptors), 0o755))
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptors, Max: limit.Max}))
	_, err = bundle.Open(dir, nil)
	require.NoError(t, errors.Join(err, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)))
	require.NoDirExists(t, scratch)
}

func TestTheDeepestFolderMayHoldAFile(t *testing.T) {
	putWithin := func(folders int) error {
		_, err := open(t, nil).Put(archiveOf(t, file(strings.Repeat("a/", folders)+"file")), "")
		return err
	}
	require.NoError(t, putWithin(127))
	require.ErrorIs(t, putWithin(129), bundle.ErrInvalid)
	require.NoError(t, putWithin(128))

	store := open(t, nil)
	_, err := store.Put(archiveOf(t, tar.Header{Name: strings.Repeat("a/", 129), Typeflag: tar.TypeDir}), "")
	require.ErrorIs(t, err, bundle.ErrInvalid)
	store.Level = func() format.Level { return format.Seven }
	_, err = store.Put(archiveOf(t, file(strings.Repeat("a/", 128)+"file")), "")
	require.ErrorIs(t, err, format.ErrTooLow, "an earlier replica would refuse it")
}
