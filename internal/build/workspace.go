package build

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewell/internal/build/plan"
	"tidewell/internal/store/statefile"
)

// cacheLife is how long an app's last build is kept for its next.
const cacheLife = 7 * 24 * time.Hour

// A build's folder holds the app's, and the key of the packages that are installed in it.
const appName, keyName = "app", "installed"

// workspace is the folder of one build. Tenants write to it, so it is reached only through an os.Root.
type workspace struct {
	builder *Builder
	// scratch holds the folders "now" and "last".
	scratch, owner, key string
	root                *os.Root
	// reused says that the last build's packages are in it.
	reused bool
	// keeps makes it the next build's cache, and isInstalled lets that one reuse the packages.
	keeps, isInstalled bool
}

// prepare unpacks the source, and moves in what is kept of the last build. A build that runs beside another of its app finds none.
func (b *Builder) prepare(ctx context.Context, job Job, key string) (_ *workspace, err error) {
	w := &workspace{builder: b, owner: job.Owner, key: key}
	if w.scratch, err = b.bundles.Scratch(); err != nil {
		return nil, fmt.Errorf("make a folder to build in: %w", err)
	}
	dir := filepath.Join(w.scratch, "now", appName)
	if err = b.bundles.Extract(ctx, job.Release.Bundle, dir); err == nil {
		w.root, err = os.OpenRoot(dir)
	}
	if err == nil && len(job.Plan.Runtimes) > 0 {
		err = w.furnish(job.Plan)
	}
	if err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

func (w *workspace) furnish(p plan.Plan) error {
	err := cmp.Or(w.root.RemoveAll(plan.OwnFolder), w.root.Mkdir(plan.OwnFolder, 0o755),
		w.root.WriteFile(plan.OwnFolder+"/.gitignore", []byte("*\n"), 0o644)) // for tools that scan the source, such as Tailwind
	for _, r := range p.Runtimes {
		err = cmp.Or(err, w.root.MkdirAll(r.Folder(), 0o755))
	}
	scratch, openErr := os.OpenRoot(w.scratch)
	if err = cmp.Or(err, openErr); err != nil {
		return fmt.Errorf("make a folder to build in: %w", err)
	}
	defer scratch.Close()
	if os.Rename(filepath.Join(w.builder.caches, w.owner), filepath.Join(w.scratch, "last")) != nil {
		return nil
	}
	takeOver := func(from, to string) bool {
		from, to = path.Join("last", appName, from), path.Join("now", appName, to)
		_, err := scratch.Lstat(from)
		return errors.Is(err, fs.ErrNotExist) || cmp.Or(scratch.MkdirAll(path.Dir(to), 0o755), scratch.RemoveAll(to), scratch.Rename(from, to)) == nil
	}
	if last, _ := scratch.ReadFile("last/" + keyName); w.key != "" && string(last) == w.key+bootID() {
		w.reused = !slices.ContainsFunc(p.Installed, func(folder string) bool { return !takeOver(folder, folder) })
	}
	for _, folder := range p.Caches {
		if w.reused || !slices.ContainsFunc(p.Installed, func(in string) bool { return strings.HasPrefix(folder, in+"/") }) {
			takeOver(shelfOf(folder), folder)
		}
	}
	takeOver(plan.CacheFolder, plan.CacheFolder)
	return nil
}

// bootID is part of a key, since a build's files are not synced, and may be cut short by a crash of the machine.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}

// shelfOf returns where one of a plan's caches lies between builds.
func shelfOf(folder string) string { return plan.CacheFolder + "/" + url.PathEscape("/"+folder) }

// finish leaves the folder as the release is to have it.
func (w *workspace) finish(p plan.Plan) (err error) {
	for _, folder := range p.Caches {
		if cmp.Or(w.root.MkdirAll(plan.CacheFolder, 0o755), w.root.RemoveAll(shelfOf(folder)), w.root.Rename(folder, shelfOf(folder))) != nil {
			err = cmp.Or(err, w.root.RemoveAll(folder))
		}
	}
	for _, folder := range p.Writable {
		err = cmp.Or(err, w.root.MkdirAll(folder, 0o755))
	}
	return err
}

func (w *workspace) openSite(folders []string) (*os.Root, error) {
	for _, folder := range folders {
		if _, err := w.root.Stat(path.Join(folder, "index.html")); err == nil {
			return w.root.OpenRoot(folder)
		} else if pages, _ := fs.Glob(w.root.FS(), folder+"/index.html"); len(pages) > 0 {
			return w.root.OpenRoot(path.Dir(pages[0]))
		}
	}
	return nil, fmt.Errorf(`the build left no index.html in %s: name the site's folder with a line such as static = "dist" in tidewell.toml`, strings.Join(folders, " or "))
}

// close deletes in the background, so that the deploy goes on.
func (w *workspace) close() {
	now := filepath.Join(w.scratch, "now")
	if w.root != nil {
		_, err := w.root.Lstat(plan.OwnFolder)
		w.keeps = w.keeps && err == nil
		_ = w.root.Close()
	}
	if w.keeps { // a failure costs only the cache
		if w.isInstalled && w.key != "" {
			_ = os.WriteFile(filepath.Join(now, keyName), []byte(w.key+bootID()), 0o600)
		}
		_ = os.Rename(now, filepath.Join(w.builder.caches, w.owner))
	}
	go w.builder.bundles.Discard(w.scratch)
}

// Sweep deletes the caches that are old, and all of them once the disk is nearly full. It is due more often than bundle.Grace.
func (b *Builder) Sweep() {
	const leastFreeBytes = 4 << 30
	b.runtimes.Sweep()
	caches, _ := os.ReadDir(b.caches)
	for _, cache := range caches {
		info, err := cache.Info()
		free, _ := statefile.FreeBytes(b.caches)
		if err != nil || time.Since(info.ModTime()) < cacheLife && free > leastFreeBytes {
			continue
		}
		if trash, err := b.bundles.Scratch(); err == nil {
			_ = os.Rename(filepath.Join(b.caches, cache.Name()), filepath.Join(trash, "last")) // a build may have taken it
			b.bundles.Discard(trash)
		}
	}
}
