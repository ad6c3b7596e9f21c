package bucket

import (
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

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
	for _, size := range []int64{1, firstPartBytes + 1} {
		require.NoError(t, b.Write(t.Context(), "object", func(w io.Writer) error {
			_, err := io.CopyN(w, rand.Reader, size)
			return err
		}))
	}
	require.EqualValues(t, 3, puts.Load())
}

func TestThePartsOfAnObjectHoldTerabytes(t *testing.T) {
	var total int64
	for number := 1; number <= mostParts; number++ {
		total += partBytes(number)
	}
	require.Greater(t, total, int64(5e12))
	require.EqualValues(t, 1<<30, partBytes(mostParts))
}
