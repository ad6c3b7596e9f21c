package bucket

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"
)

func nothing(io.Writer) error { return nil }
func ignore(io.Reader) error  { return nil }

func openWith(t *testing.T, location, key string) *Bucket {
	b, err := Open(location, key)
	require.NoError(t, err)
	return b
}

func TestNoFlippedBitLooksLikeAWrongKey(t *testing.T) {
	dir := t.TempDir()
	b := openWith(t, dir, "key")
	require.NoError(t, b.Write(t.Context(), "top/object", nothing))
	require.NoError(t, b.Write(t.Context(), "top/deep/er/other", func(w io.Writer) error {
		_, err := io.WriteString(w, "content")
		return err
	}))
	require.ErrorIs(t, openWith(t, dir, "another").Read(t.Context(), "top/object", ignore), ErrWrongKey)

	path := filepath.Join(dir, "top/object")
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	for i := range stored {
		stored[i] ^= 1
		require.NoError(t, os.WriteFile(path, stored, 0o600))
		require.ErrorIs(t, b.Read(t.Context(), "top/object", ignore), ErrDamaged, "byte %d", i)
		stored[i] ^= 1
	}
}

// hungStore answers nothing.
type hungStore struct{ store }

func hang(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func (hungStore) put(ctx context.Context, _ string, _ io.Reader, _ int64, _ watchdog) error {
	return hang(ctx)
}
func (hungStore) get(ctx context.Context, _ string) (io.ReadCloser, error) { return nil, hang(ctx) }
func (hungStore) list(ctx context.Context, _ string) ([]Entry, error)      { return nil, hang(ctx) }

func TestACallWithoutProgressIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := openWith(t, t.TempDir(), "key")
		b.store = hungStore{b.store}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		require.ErrorIs(t, b.Write(ctx, "object", nothing), errStalled)
		require.ErrorIs(t, b.Read(ctx, "object", ignore), errStalled)
		_, err := b.List(ctx, "")
		require.ErrorIs(t, err, errStalled)
	})
}

func TestASweepRemovesOnlyUnfinishedUploads(t *testing.T) {
	dir := t.TempDir()
	b := openWith(t, dir, "key")
	require.NoError(t, b.Write(t.Context(), "top/app/whole", nothing))
	cut, err := renameio.NewPendingFile(filepath.Join(dir, "top/app/cut"), renameio.WithTempDir(filepath.Join(dir, "top/app")))
	require.NoError(t, err)
	require.NoError(t, cut.Close())
	require.NoError(t, b.Sweep(t.Context(), "top", time.Now().Add(-time.Hour)))
	require.FileExists(t, cut.Name())
	require.NoError(t, b.Sweep(t.Context(), "top", time.Now().Add(time.Second)))
	require.NoFileExists(t, cut.Name())
	require.NoError(t, b.Read(t.Context(), "top/app/whole", ignore))
}
