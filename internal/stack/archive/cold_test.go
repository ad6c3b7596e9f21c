package archive

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/store/bucket"
)

// serveCold serves a folder for reading, as S3 does with one object in Glacier.
func serveCold(t *testing.T, dir, cold string) Lineage {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, prefix := strings.TrimPrefix(r.URL.Path, "/bucket/"), r.URL.Query().Get("prefix")
		switch name {
		case "":
			entries, _ := os.ReadDir(filepath.Join(dir, prefix))
			_, _ = io.WriteString(w, "<ListBucketResult>")
			for _, entry := range entries {
				_, _ = fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", prefix+entry.Name())
			}
			_, _ = io.WriteString(w, "</ListBucketResult>")
		case "own/apps/shop.a/" + cold:
			http.Error(w, "<Error><Code>InvalidObjectState</Code></Error>", http.StatusForbidden)
		default:
			http.ServeFile(w, r, filepath.Join(dir, name))
		}
	}))
	t.Cleanup(server.Close)
	store, err := bucket.Open("s3://bucket?region=here&endpoint="+server.URL, "key")
	require.NoError(t, err)
	return Lineage{store, "own"}
}

func TestAChainInColdStorageIsBegunAnewAndStillListed(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	store, err := bucket.Open(dir, "key")
	require.NoError(t, err)
	a := &Archiver{lineage: Lineage{store, "own"}}
	first := link{place: place{Point: 1, First: 1}}
	for _, l := range []link{first, {place: place{Point: 2, From: 1, First: 1}, Previous: first.place}} {
		require.NoError(t, a.lineage.save(ctx, a.lineage.pathOf("shop.a", l.place)+dataSuffix, "blocks"))
		require.NoError(t, a.saveLink(ctx, "shop.a", l))
	}
	for cold, goesOn := range map[string]bool{"nothing": true, "1-0-1.data": false, "2-1-1.link": false} {
		a.lineage = serveCold(t, dir, cold)
		_, whole, err := a.tidy(ctx, "shop.a")
		require.NoError(t, err, cold)
		require.Equal(t, goesOn, whole, cold)
		holding, err := a.lineage.holdingOf(ctx, Roster{}, "shop.a")
		require.NoError(t, err, cold)
		require.Len(t, holding.Ends, 1, cold)
	}
	_, err = serveCold(t, dir, "2-1-1.link").linkTo(ctx, "shop.a", 0)
	require.ErrorIs(t, err, bucket.ErrCold, "no earlier point stands in")
}
