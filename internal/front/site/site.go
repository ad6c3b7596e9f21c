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
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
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
	if isHidden(name) {
		return f.notFound(w, r)
	}
	index := path.Join(name, "index.html")
	choices := []string{name, name + ".html", index}
	if isFolder {
		choices = []string{index}
	}
	if f.IsApp && (path.Ext(name) == "" || strings.Contains(r.Header.Get("Accept"), "text/html")) {
		choices = append(choices, "index.html")
	}
	for _, choice := range choices {
		file, err := f.open(choice)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		defer file.Close()
		if choice == index && !isFolder { // its relative links need the slash
			http.Redirect(w, r, (&url.URL{Path: asked + "/", RawQuery: r.URL.RawQuery}).String(), http.StatusMovedPermanently)
			return nil
		}
		w.Header().Set("Content-Type", typeOf(choice, file))
		w.Header().Set("ETag", fmt.Sprintf("%q", f.Version))
		http.ServeContent(w, r, choice, time.Time{}, file) // a rollback would make a time go back
		return nil
	}
	return f.notFound(w, r)
}

// isHidden is true for names such as .env.
func isHidden(name string) bool {
	return name != "." && strings.Contains(strings.Replace("/"+name, "/.well-known/", "/", 1), "/.")
}

// open gives fs.ErrNotExist only if the site has no such file to show.
func (f Files) open(name string) (*os.File, error) {
	root, err := os.OpenRoot(f.Dir)
	if err != nil {
		return nil, errUnreadable
	}
	defer root.Close()
	info, err := root.Stat(name)
	errno, _ := errors.AsType[syscall.Errno](err) // zero for a link that leaves the site
	if !slices.Contains([]syscall.Errno{0, syscall.ENOENT, syscall.ENOTDIR, syscall.ELOOP, syscall.ENAMETOOLONG, syscall.EINVAL}, errno) {
		return nil, err
	} else if err != nil || !info.Mode().IsRegular() {
		return nil, fs.ErrNotExist
	}
	top, topErr := filepath.EvalSymlinks(f.Dir)
	target, err := filepath.EvalSymlinks(filepath.Join(top, name)) // Stat has shown that it stays within
	if topErr != nil || err != nil {
		return nil, errUnreadable
	} else if isHidden(strings.TrimPrefix(target, top+"/")) {
		return nil, fs.ErrNotExist
	}
	return root.Open(name)
}

var errUnreadable = errors.New("the site's folder cannot be read")

func (f Files) notFound(w http.ResponseWriter, r *http.Request) error {
	page, err := f.open("404.html")
	if errors.Is(err, fs.ErrNotExist) {
		http.NotFound(w, r)
		return nil
	} else if err != nil {
		return err
	}
	defer page.Close()
	w.Header().Set("Content-Type", types[".html"])
	w.WriteHeader(http.StatusNotFound)
	_, _ = io.Copy(w, page) // the client may have gone
	return nil
}
