// Package site serves a release that is only files. Any replica does that from its own copy, and no stack is woken.
package site

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack"
	"tidewell/internal/stack/bundle"
)

// Finder returns a function that gives the handler of an app's site, or nil if the app is none.
// It asks a quorum each time, so that no release is served once its successor has been confirmed.
func Finder(stacks *stack.Manager, bundles *bundle.Store) func(context.Context, stack.Ask) (http.Handler, error) {
	return func(ctx context.Context, ask stack.Ask) (http.Handler, error) {
		release, isSite, err := stacks.Site(ctx, ask)
		if !isSite || err != nil {
			return nil, err
		}
		dir, err := bundles.Ensure(ctx, release.Bundle, stacks.Replicas(ask.ID))
		return Files{Dir: dir, Version: release.Bundle[:16], IsApp: release.Static == app.StaticApp}, stack.Unavailable(err)
	}
}

// Files is one release of a site.
type Files struct {
	Dir string
	// Version changes whenever a file does.
	Version string
	// IsApp gives index.html for any page that has no file, as a script there draws it.
	IsApp bool
}

func (f Files) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "A static site can only be read.", http.StatusMethodNotAllowed)
		return
	}
	root, err := os.OpenRoot(f.Dir)
	if err != nil {
		http.Error(w, "The site's files cannot be read.", http.StatusServiceUnavailable)
		return
	}
	defer root.Close()
	w.Header().Set("Cache-Control", "no-cache")
	asked := path.Clean("/" + r.URL.Path)
	name, isFolder := cmp.Or(asked[1:], "."), asked == "/" || strings.HasSuffix(r.URL.Path, "/")
	index := path.Join(name, "index.html")
	switch {
	case strings.Contains(strings.Replace(asked, "/.well-known/", "/", 1), "/."): // such as .env
	case !isFolder && (f.serve(w, r, root, name) || f.serve(w, r, root, name+".html")), isFolder && f.serve(w, r, root, index):
		return
	case isFile(root, index): // its relative links need the slash
		http.Redirect(w, r, (&url.URL{Path: asked + "/", RawQuery: r.URL.RawQuery}).String(), http.StatusMovedPermanently)
		return
	case f.IsApp && (path.Ext(name) == "" || strings.Contains(r.Header.Get("Accept"), "text/html")) && f.serve(w, r, root, "index.html"):
		return
	}
	notFound(w, r, root)
}

func isFile(root *os.Root, name string) bool {
	info, err := root.Stat(name)
	return err == nil && info.Mode().IsRegular()
}

// serve gives no time, since a rollback would make that go back.
func (f Files) serve(w http.ResponseWriter, r *http.Request, root *os.Root, name string) bool {
	if !isFile(root, name) {
		return false
	}
	file, err := root.Open(name)
	if err != nil {
		http.Error(w, "The file cannot be read.", http.StatusServiceUnavailable)
		return true
	}
	defer file.Close()
	w.Header().Set("ETag", fmt.Sprintf("%q", f.Version))
	http.ServeContent(w, r, name, time.Time{}, file)
	return true
}

func notFound(w http.ResponseWriter, r *http.Request, root *os.Root) {
	page, err := root.Open("404.html")
	if err != nil {
		http.NotFound(w, r)
		return
	}
	defer page.Close()
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(http.StatusNotFound)
	_, _ = io.Copy(w, page) // the client may have gone
}
