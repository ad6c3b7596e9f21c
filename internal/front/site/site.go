// Package site serves a release that is only files. Any replica does that from its own copy, and no stack is woken.
package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"

	"tidewell/internal/app"
	"tidewell/internal/damage"
	"tidewell/internal/stack"
	"tidewell/internal/stack/bundle"
)

// Finder returns a function that gives the handler of an app's site, or nil if the app is none.
// It asks a quorum each time, so that no release is served once its successor has been confirmed.
func Finder(stacks *stack.Manager, bundles *bundle.Store, mend func(id app.ID, release app.Release, maxAge time.Duration)) func(context.Context, stack.Ask) (http.Handler, error) {
	var mends singleflight.Group
	return func(ctx context.Context, ask stack.Ask) (http.Handler, error) {
		release, isSite, err := stacks.Site(ctx, ask)
		if !isSite || err != nil {
			return nil, err
		}
		dir, err := bundles.Ensure(ctx, release.Bundle, stacks.Replicas(ask.ID))
		if err != nil {
			return nil, stack.Unavailable(err)
		}
		files := Files{Dir: dir, Version: release.Bundle[:16], IsApp: release.Static == app.StaticApp}
		files.Mend = func() {
			select {
			case <-mends.DoChan(release.Bundle, func() (any, error) { mend(ask.ID, release, 0); return nil, nil }):
			case <-time.After(mendPatience):
			}
		}
		if files.Listing, err = bundles.Listing(ctx, release.Bundle); err != nil && !damage.Unsure(err) {
			files.Mend()
			files.Listing, err = bundles.Listing(ctx, release.Bundle)
		}
		return files, stack.Unavailable(err)
	}
}

// mendPatience is how long a request waits for a mend, which then carries on.
const mendPatience = 2 * time.Second

// Files is one release of a site.
type Files struct {
	Dir string
	// Listing says what Dir must hold, and Mend tries to make it so.
	Listing *bundle.Listing
	Mend    func()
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
	w.Header().Set("Cache-Control", "no-cache")
	if err := f.answer(w, r); err != nil {
		w.Header().Set("Retry-After", "1")
		http.Error(w, "The site's files cannot be read.", http.StatusServiceUnavailable)
	}
}

// answer has written nothing if it fails.
func (f Files) answer(w http.ResponseWriter, r *http.Request) error {
	asked := path.Clean("/" + r.URL.Path)
	name, isFolder := cmp.Or(asked[1:], "."), asked == "/" || strings.HasSuffix(r.URL.Path, "/")
	if app.IsHiddenInSite(name) {
		return f.notFound(w, r)
	}
	indexes := []string{path.Join(name, "index.html"), path.Join(name, app.OlderIndex)}
	choices := append([]string{name, name + ".html"}, indexes...)
	if isFolder {
		choices = indexes
	}
	if f.IsApp && (path.Ext(name) == "" || strings.Contains(r.Header.Get("Accept"), "text/html")) {
		choices = append(choices, app.FallbackPage, "index.html")
	}
	for _, choice := range choices {
		file, err := f.open(choice)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		defer file.Close()
		if slices.Contains(indexes, choice) && !isFolder { // its relative links need the slash
			http.Redirect(w, r, (&url.URL{Path: asked + "/", RawQuery: r.URL.RawQuery}).String(), http.StatusMovedPermanently)
			return nil
		}
		w.Header().Set("Content-Type", typeOf(choice, file))
		if isPackedPicture(choice, file) {
			w.Header().Set("Content-Encoding", "gzip")
		}
		w.Header().Set("ETag", fmt.Sprintf("%q", f.Version))
		http.ServeContent(w, r, choice, time.Time{}, file) // a rollback would make a time go back
		return nil
	}
	return f.notFound(w, r)
}

func (f Files) notFound(w http.ResponseWriter, r *http.Request) error {
	page, err := f.open("404.html")
	if errors.Is(err, fs.ErrNotExist) {
		http.NotFound(w, r)
		return nil
	} else if err != nil {
		return err
	}
	defer page.Close()
	w.Header().Set("Content-Type", typeOf("404.html", page))
	w.WriteHeader(http.StatusNotFound)
	_, _ = io.Copy(w, page) // the client may have gone
	return nil
}
