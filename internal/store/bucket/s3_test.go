package bucket

import (
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
)

func TestEveryUploadHasTheChecksumThatObjectLockDemands(t *testing.T) {
	var puts atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		switch {
		case r.URL.Query().Has("uploads"):
			_, _ = io.WriteString(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		case r.Method == http.MethodPost:
			_, _ = io.WriteString(w, "<CompleteMultipartUploadResult><Bucket>locked</Bucket></CompleteMultipartUploadResult>")
		case r.Header.Get("Content-Md5") == "":
			w.WriteHeader(http.StatusBadRequest)
		default:
			puts.Add(1)
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b := openWith(t, "s3://locked?region=here&endpoint="+server.URL, "key")
	for _, size := range []int64{1, leastPartBytes + 1} {
		require.NoError(t, b.Write(t.Context(), "object", func(w io.Writer) error {
			_, err := io.CopyN(w, rand.Reader, size)
			return err
		}))
	}
	require.EqualValues(t, 3, puts.Load())
}

func TestThePartsOfAnObjectHoldTerabytes(t *testing.T) {
	require.EqualValues(t, leastPartBytes, partBytes(20<<30))
	for _, size := range []int64{0, 100 << 30, 1e12, 5e12} {
		require.GreaterOrEqual(t, mostParts*partBytes(size), max(2*size, 156<<30))
	}
	require.EqualValues(t, 1<<30, partBytes(1e15))
}

// slowStore takes uploads in parts, with no socket, so that a test's clock can run ahead.
type slowStore struct {
	completion time.Duration
	parts      []int64
}

func (s *slowStore) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	switch {
	case r.URL.Query().Has("uploads"):
		_, _ = w.WriteString("<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case r.Method == http.MethodPut:
		size, _ := strconv.ParseInt(r.Header.Get("X-Amz-Decoded-Content-Length"), 10, 64)
		s.parts = append(s.parts, size)
	case r.Method == http.MethodPost:
		select {
		case <-r.Context().Done():
			return nil, r.Context().Err()
		case <-time.After(s.completion):
		}
		_, _ = w.WriteString("<CompleteMultipartUploadResult><Bucket>slow</Bucket></CompleteMultipartUploadResult>")
	}
	return w.Result(), nil
}

func (s *slowStore) open(t *testing.T) s3 {
	client, err := minio.New("store.invalid", &minio.Options{Transport: s, Region: "here"})
	require.NoError(t, err)
	return s3{client: client, bucket: "slow"}
}

func TestASlowCompletionIsNoStall(t *testing.T) {
	for completion, want := range map[time.Duration]error{10 * time.Minute: nil, time.Hour: errStalled} {
		synctest.Test(t, func(t *testing.T) {
			b := openWith(t, t.TempDir(), "key")
			b.store = (&slowStore{completion: completion}).open(t)
			require.ErrorIs(t, b.Write(t.Context(), "object", func(w io.Writer) error {
				_, err := io.CopyN(w, rand.Reader, 2*smallBytes)
				return err
			}), want)
		})
	}
}

func TestAllPartsButTheLastAreEqual(t *testing.T) {
	store := &slowStore{}
	_, err := store.open(t).putParts(t.Context(), "object", "1", io.LimitReader(rand.Reader, 2500*8+3), 8, func() {})
	require.NoError(t, err)
	require.Equal(t, append(slices.Repeat([]int64{8}, 2500), 3), store.parts)
}
