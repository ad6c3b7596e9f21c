package site

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func siteWith(t *testing.T, name string) Files {
	dir := filepath.Join(t.TempDir(), ".node")
	require.NoError(t, os.CopyFS(dir, fstest.MapFS{name: {Data: []byte("text")}}))
	return Files{Dir: dir}
}

func get(files Files, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	files.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

func TestLinksShowNoHiddenFile(t *testing.T) {
	for folder, want := range map[string]int{".keys": 404, "keys": 200, ".well-known": 200} {
		files := siteWith(t, folder+"/a")
		require.NoError(t, os.Symlink(folder, files.Dir+"/folder"))
		require.NoError(t, os.Symlink("folder/a", files.Dir+"/file"))
		require.Equal(t, []int{want, want}, []int{get(files, "/folder/a").Code, get(files, "/file").Code}, folder)
	}
}

func TestTypesAreTheSameOnEveryNode(t *testing.T) {
	for name, want := range map[string]string{"a.WEBM": "video/webm", "a.ts": "video/mp2t", "a.deb": "text/plain; charset=utf-8"} {
		require.Equal(t, want, get(siteWith(t, name), "/"+name).Header().Get("Content-Type"))
	}
}

func TestAShortageIsNoMissingPage(t *testing.T) {
	files, seen := siteWith(t, "a/b/page.html"), map[int]bool{}
	var usual syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	for limit := range uint64(64) {
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: usual.Max}))
		seen[get(files, "/a/b/page").Code] = true
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
	}
	require.Equal(t, map[int]bool{200: true, 503: true}, seen)
}
