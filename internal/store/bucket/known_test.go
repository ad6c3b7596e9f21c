//go:build long

package bucket

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Each test here shows a bug of journal/bugs/open.
const hasGone = "%s has gone: make this a test of the fix, and close its entry"

func nothing(io.Writer) error { return nil }

func TestADamagedSaltStillLooksLikeAWrongKey(t *testing.T) {
	dir := t.TempDir()
	b, err := Open(dir, "key")
	require.NoError(t, err)
	read := func() error { return b.Read(t.Context(), "object", func(io.Reader) error { return nil }) }
	require.NoError(t, b.Write(t.Context(), "object", nothing))
	require.NoError(t, read())

	path := filepath.Join(dir, "object")
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	if salt := &stored[len("age-encryption.org/v1\n-> scrypt ")]; *salt == 'A' {
		*salt = 'B'
	} else {
		*salt = 'A'
	}
	require.NoError(t, os.WriteFile(path, stored, 0o600))
	require.ErrorIs(t, read(), ErrWrongKey, hasGone, "damage-looks-like-wrong-key")
}

// hungStore takes no byte of an upload.
type hungStore struct{ store }

func (hungStore) put(ctx context.Context, _ string, _ io.Reader) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestAnUploadWithoutProgressStillLastsAsLongAsItMay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, err := Open(t.TempDir(), "key")
		require.NoError(t, err)
		b.store = hungStore{b.store}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.Error(t, b.Write(ctx, "object", nothing))
		require.Error(t, ctx.Err(), hasGone, "hung-upload-holds-on")
	})
}
