package runtimes

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/build/plan"
	"tidewell/internal/stack/bundle"
)

func archiveOf(t *testing.T, program string) (content, digest string) {
	var packed bytes.Buffer
	compressor := gzip.NewWriter(&packed)
	archive := tar.NewWriter(compressor)
	require.NoError(t, archive.WriteHeader(&tar.Header{Name: "top/bin/" + program, Mode: 0o755}))
	require.NoError(t, archive.WriteHeader(&tar.Header{Name: "top/bin/again", Typeflag: tar.TypeLink, Linkname: "top/bin/" + program}))
	require.NoError(t, archive.Close())
	require.NoError(t, compressor.Close())
	return packed.String(), fmt.Sprintf("%x", sha256.Sum256(packed.Bytes()))
}

// serve returns a store whose only source is a server of these files, in which URL stands for its address.
func serve(t *testing.T, files map[string]string) (s *Store, server *httptest.Server, downloads *atomic.Int32) {
	downloads = new(atomic.Int32)
	server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if content := cmp.Or(files[r.URL.RequestURI()], files[r.URL.Path]); strings.HasSuffix(r.URL.Path, ".gz") {
			downloads.Add(1)
			_, _ = io.WriteString(w, content)
		} else {
			_, _ = io.WriteString(w, strings.ReplaceAll(content, "URL", "http://"+r.Host))
		}
	}))
	t.Cleanup(server.Close)
	bundles, err := bundle.Open(t.TempDir(), nil)
	require.NoError(t, err)
	s, err = Open(t.TempDir(), server.URL, bundles)
	require.NoError(t, err)
	s.makers = nil
	return s, server, downloads
}

func TestTheWantedVersionIsFetchedOnceOrRefused(t *testing.T) {
	t.Parallel()
	node, digest := archiveOf(t, "node")
	sums := "\ufeff"
	for _, name := range []string{"node-90.1.0", "node-v90.2.0-linux-x64", "node-v90.3.0-darwin-x64", "node-91.0.0", "node-92.0.0"} {
		sums += digest + " *" + name + ".tar.gz\r\n"
	}
	s, server, downloads := serve(t, map[string]string{"/SHA256SUMS": sums, "/node-v90.2.0-linux-x64.tar.gz": node, "/node-91.0.0.tar.gz": node + "x"})
	provide := func(want, prefer string) (Runtime, error) {
		return s.Provide(t.Context(), plan.Runtime{Name: "node", Want: want, Prefer: prefer, AskedIn: ".nvmrc"}, io.Discard)
	}
	for range 2 {
		got, err := provide(">=90", "<=90")
		require.NoError(t, err)
		require.Equal(t, "90.2.0", got.Version.String())
		dir, _ := s.bundles.Dir(got.Bundle)
		require.FileExists(t, filepath.Join(dir, "bin/again"))
	}
	require.EqualValues(t, 1, downloads.Load())
	_, err := provide("91", "")
	require.ErrorContains(t, err, "its source lists")
	_, err = provide("93", "")
	require.ErrorContains(t, err, ".nvmrc asks for node 93, and this cluster has 92.0.0, 91.0.0, 90.2.0")

	server.Close()
	_, err = provide("90", "")
	require.NoError(t, err, "what was fetched needs no source")
	_, err = provide("92", "")
	require.ErrorContains(t, err, "did not answer")
}

func TestEachMakersListIsRead(t *testing.T) {
	t.Parallel()
	for name, files := range map[string]map[string]string{
		"node": {"/list/index.json": `[{"version":"v90.1.0"}]`, "/list/v90.1.0/SHASUMS256.txt": "SUM  node-v90.1.0-linux-x64.tar.gz\n", "/list/v90.1.0/node-v90.1.0-linux-x64.tar.gz": ""},
		"go": {"/list/go90.1.0.linux-amd64.tar.gz": "", "/list/": `[{"files":[{"filename":"go90.2rc1.linux-amd64.tar.gz","version":"go90.2rc1","sha256":"SUM"},
			{"filename":"go90.1.0.linux-amd64.tar.gz","version":"go90.1.0","sha256":"SUM"}]}]`},
		"python": {"/p.tar.gz": "", "/list": `{"version":"90.3.0a1+2","artifacts":[{"platform":"x86_64-unknown-linux-gnu","variant":"install_only","sha256":"SUM"}]}
			{"version":"90.1.0+2","artifacts":[{"platform":"x86_64-unknown-linux-gnu","variant":"freethreaded+install_only","url":"other","sha256":"SUM"},
			{"platform":"x86_64-unknown-linux-musl","variant":"install_only","url":"other","sha256":"SUM"},
			{"platform":"x86_64-unknown-linux-gnu","variant":"install_only","url":"URL/p.tar.gz","sha256":"SUM"}]}`},
		"ruby": {"/r.tar.gz": "", "/list": "[" + strings.Repeat("{},", 99) + "{}]", "/list?per_page=100&page=2": `[{"assets":[{"name":"ruby-90.2.0.macos.tar.gz","digest":"sha256:SUM"},
			{"name":"ruby-90.1.0.x86_64_linux.tar.gz","digest":"sha256:SUM","browser_download_url":"URL/r.tar.gz"}]}]`},
	} {
		archive, digest := archiveOf(t, strings.Replace(name, "python", "python3", 1))
		for path, content := range files {
			if files[path] = strings.ReplaceAll(content, "SUM", digest); content == "" {
				files[path] = archive
			}
		}
		s, server, _ := serve(t, files)
		s.source, s.makers = "", map[string]catalog{name: {server.URL + "/list", makers[name].list}}
		got, err := s.Provide(t.Context(), plan.Runtime{Name: name, Want: "90"}, io.Discard)
		require.NoError(t, err, name)
		require.Equal(t, "90.1.0", got.Version.String(), name)
	}
}
