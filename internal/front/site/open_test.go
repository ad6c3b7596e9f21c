package site

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/bundle"
)

func stored(t *testing.T, dir string) Files {
	store, err := bundle.Open(filepath.Join(t.TempDir(), ".node"), nil)
	require.NoError(t, err)
	var archive bytes.Buffer
	require.NoError(t, bundle.Pack(&archive, dir, nil))
	digest, err := store.Put(&archive, "")
	require.NoError(t, err)
	files := Files{Mend: func() { _, _ = store.Mend(t.Context(), digest, nil, 0) }}
	files.Dir, _ = store.Dir(digest)
	files.Listing, err = store.Listing(t.Context(), digest)
	require.NoError(t, err)
	return files
}

func siteOf(t *testing.T, content fstest.MapFS) Files {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, content))
	return stored(t, dir)
}

func siteWith(t *testing.T, name string) Files {
	return siteOf(t, fstest.MapFS{name: {Data: []byte("text")}})
}

func TestNoDamagedByteIsServed(t *testing.T) {
	text := strings.Repeat("0123456789", bundle.BlockBytes/4)
	for name, damaged := range map[string]string{"first block": "x" + text[1:], "last block": text[:len(text)-1] + "x", "cut": text[:bundle.BlockBytes], "lost": ""} {
		files := siteOf(t, fstest.MapFS{"a.txt": {Data: []byte(text)}})
		require.NoError(t, os.Remove(files.Dir+"/a.txt"))
		if damaged != "" {
			require.NoError(t, os.WriteFile(files.Dir+"/a.txt", []byte(damaged), 0o644))
		}
		helpless := files
		helpless.Mend = func() {}
		if got := get(helpless, "/a.txt"); got.Code != http.StatusServiceUnavailable {
			require.True(t, strings.HasPrefix(text, got.Body.String()), name)
			require.Equal(t, strconv.Itoa(len(text)), got.Header().Get("Content-Length"), "a client must see that it is cut")
		}
		require.True(t, text == get(files, "/a.txt").Body.String(), name)
	}
}

func get(files Files, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	files.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

func TestLinksShowNoHiddenFile(t *testing.T) {
	for folder, want := range map[string]int{".keys": 404, "keys": 200, ".well-known": 200} {
		files := siteOf(t, fstest.MapFS{folder + "/a": {}, "folder": {Data: []byte(folder), Mode: os.ModeSymlink}, "file": {Data: []byte("folder/a"), Mode: os.ModeSymlink}})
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

func TestAFileThatNamesItsEncodingIsNotOverruled(t *testing.T) {
	for _, c := range [][3]string{
		{"a.html", `<META http-equiv="Content-Type" content="text/html; charset=windows-1252">`, "text/html"},
		{"a.html", `<meta charset="UTF-8">`, "text/html; charset=utf-8"},
		{"a.html", `<p>charset=latin1`, "text/html; charset=utf-8"},
		{"a.xml", `<?xml version="1.0" encoding="ISO-8859-1"?>`, "text/xml"},
		{"a.css", `@charset "shift_jis";`, "text/css"},
		{"a.txt", `<meta charset="latin1">`, "text/plain; charset=utf-8"},
	} {
		require.Equal(t, c[2], typeOf(c[0], strings.NewReader(c[1])), c[1])
	}
}
