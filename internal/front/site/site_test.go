package site

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPathsLeadToFilesWithinTheSite(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "site")
	for _, name := range []string{"index.html", "404.html", "about.html", "blog/index.html", "bare/a.css", ".env", ".well-known/x", "../secret"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o644))
	}
	require.NoError(t, os.Symlink("../secret", filepath.Join(dir, "out")))
	ask := func(files Files, method, path string, header ...string) string {
		r, w := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
		if len(header) > 0 {
			r.Header.Set(header[0], header[1])
		}
		if files.ServeHTTP(w, r); w.Code == http.StatusMovedPermanently {
			return "to " + w.Header().Get("Location")
		}
		return fmt.Sprint(w.Code, " ", w.Body)
	}
	pages, app := stored(t, dir), stored(t, dir)
	for _, files := range []Files{pages, app} {
		require.NoError(t, os.WriteFile(files.Dir+"/../secret", []byte("secret"), 0o644))
		behind, err := os.ReadFile(files.Dir + "/out")
		require.NoError(t, err)
		require.Equal(t, "secret", string(behind))
	}
	pages.Version, app.Version, app.IsApp = "1", "2", true
	for path, want := range map[string]string{
		"/": "200 index.html", "/about": "200 about.html", "/blog/": "200 blog/index.html", "//blog?a=1": "to /blog/?a=1", "/.well-known/x": "200 .well-known/x",
		"/bare/": "404 404.html", "/.env": "404 404.html", "/out": "404 404.html", "/../secret": "404 404.html", "/users/7": "404 404.html",
	} {
		require.Equal(t, want, ask(pages, "GET", path), path)
	}
	for _, path := range []string{"/users/7", "/out", "/../secret"} {
		require.Equal(t, "200 index.html", ask(app, "GET", path), path)
	}
	require.Equal(t, "404 404.html", ask(app, "GET", "/gone.js"))
	require.Equal(t, "304 ", ask(pages, "GET", "/", "If-None-Match", `"1"`))
	require.Equal(t, "200 index.html", ask(app, "GET", "/", "If-None-Match", `"1"`))
	require.Equal(t, "206 nd", ask(pages, "GET", "/", "Range", "bytes=1-2"))
	require.Contains(t, ask(pages, "POST", "/"), "405")
}

func TestOlderNamesOfPagesAndPicturesAreKnown(t *testing.T) {
	const packed = "\x1f\x8b\x08"
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(dir+"/old", 0o755))
	for name, text := range map[string]string{"index.html": "new", "index.htm": "", "old/index.htm": "old", "a.svgz": packed, "plain.svgz": "<svg/>", "a.gz": packed} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
	}
	files := stored(t, dir)
	for path, want := range map[string][]string{
		"/": {"new", types[".html"], ""}, "/old/": {"old", types[".html"], ""},
		"/a.svgz": {packed, "image/svg+xml", "gzip"}, "/plain.svgz": {"<svg/>", "image/svg+xml", ""}, "/a.gz": {packed, "application/gzip", ""},
	} {
		w := httptest.NewRecorder()
		files.ServeHTTP(w, httptest.NewRequest("GET", path, nil))
		require.Equal(t, want, []string{w.Body.String(), w.Header().Get("Content-Type"), w.Header().Get("Content-Encoding")}, path)
	}
	require.HTTPRedirect(t, files.ServeHTTP, "GET", "/old", nil)
}

func TestPagesWithASpecialNameGetTheirOwnType(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(dir+"/.well-known", 0o755))
	for name, text := range map[string]string{"404.html": `<meta charset="windows-1252">`, ".well-known/apple-app-site-association": "{}"} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
	}
	files := stored(t, dir)
	ask := func(path string) string {
		w := httptest.NewRecorder()
		files.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		return fmt.Sprint(w.Header().Get("Content-Type"), " ", w.Body)
	}
	require.Equal(t,
		[]string{`text/html <meta charset="windows-1252">`, "application/json {}"},
		[]string{ask("/missing"), ask("/.well-known/apple-app-site-association")})
}
