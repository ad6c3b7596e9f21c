package bucket

import (
	"context"
	"errors"
	"io"
	"net/http"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
)

// failingStore fails the reads that it is told to, at once or within the body.
type failingStore struct {
	store
	failure error
	inBody  bool
	fails   func(name string) bool
}

func (s failingStore) get(ctx context.Context, name string) (io.ReadCloser, error) {
	if !s.fails(name) {
		return s.store.get(ctx, name)
	} else if s.inBody {
		return io.NopCloser(iotest.ErrReader(s.failure)), nil
	}
	return nil, s.failure
}

func TestAnObjectThatAloneKeepsFailingIsDamaged(t *testing.T) {
	rotten := func(name string) bool { return name == "top/a" || name == "top/apps/link" }
	reads := 0
	for name, c := range map[string]struct {
		failingStore
		isDamage bool
	}{
		"a cut body":        {failingStore{failure: io.ErrUnexpectedEOF, inBody: true, fails: rotten}, true},
		"a bad sector":      {failingStore{failure: syscall.EIO, inBody: true, fails: rotten}, true},
		"an internal error": {failingStore{failure: minio.ErrorResponse{StatusCode: http.StatusInternalServerError}, fails: rotten}, true},
		"too many calls":    {failingStore{failure: minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable}, fails: rotten}, false},
		"an outage":         {failingStore{failure: io.ErrUnexpectedEOF, inBody: true, fails: func(string) bool { return true }}, false},
		"a hiccup":          {failingStore{failure: io.ErrUnexpectedEOF, inBody: true, fails: func(string) bool { reads++; return reads == 1 }}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := openWith(t, t.TempDir(), "key")
			for _, object := range []string{"top/a", "top/b", "top/apps/link"} {
				require.NoError(t, b.Write(t.Context(), object, nothing))
			}
			c.store = b.store
			b.store = c.failingStore
			err := b.Read(t.Context(), "top/apps/link", ignore)
			require.Error(t, err, name)
			require.Equal(t, c.isDamage, errors.Is(err, ErrDamaged), name)
		})
	}
}
