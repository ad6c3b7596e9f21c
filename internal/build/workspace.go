package build

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"time"

	"tidewell/internal/build/plan"
	"tidewell/internal/store/statefile"
)

// cacheLife is how long the cache of an app's last build is kept for its next.
const cacheLife = 7 * 24 * time.Hour

// appName is the tenant's folder, within one that is the node's.
const appName = "app"

// workspace is the folder of one build. Tenants write to it, so it is reached only through an os.Root.
type workspace struct {
	builder *Builder
	// scratch holds the folders "last", "now" and "next".
	scratch, owner string
	root           *os.Root
	// uploaded has the front pages that were there before the first step.
	uploaded []frontPage
	// keeps makes it the next build's cache.
	keeps bool
}

// prepare unpacks the source, and moves in what is kept of the last build. A build that runs beside another of its app finds none.
func (b *Builder) prepare(ctx context.Context, job Job) (_ *workspace, err error) {
	w := &workspace{builder: b, owner: job.Owner}
	if w.scratch, err = b.bundles.Scratch(); err != nil {
		return nil, fmt.Errorf("make a folder to build in: %w", err)
	}
	if job.Owner != "" && job.Earlier != "" && job.OwnerOfFiles != nil { // it fails if the app has a cache, or its first build has left none here
		_ = os.Rename(filepath.Join(b.caches, job.OwnerOfFiles(job.Earlier)), filepath.Join(b.caches, job.Owner))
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
	w.uploaded = frontPages(w.root, watched(job.Plan.Publish))
	return w, nil
}

func (w *workspace) furnish(p plan.Plan) error {
	err := cmp.Or(w.root.RemoveAll(plan.OwnFolder), w.root.Mkdir(plan.OwnFolder, 0o755),
		w.root.WriteFile(plan.OwnFolder+"/.gitignore", []byte("*\n"), 0o644)) // for tools that scan the source, such as Tailwind
	for _, r := range p.Runtimes {
		err = cmp.Or(err, w.root.MkdirAll(r.Folder(), 0o755))
	}
	if err != nil {
		return fmt.Errorf("make a folder to build in: %w", err)
	}
	if w.owner == "" || os.Rename(filepath.Join(w.builder.caches, w.owner), filepath.Join(w.scratch, "last")) != nil {
		return nil
	}
	// Only this fixed name passes between the two trees, in neither of which anything runs. The plan's names are resolved within the new one.
	last := filepath.Join(w.scratch, "last", appName)
	if !isFolder(os.Lstat(filepath.Join(last, plan.OwnFolder))) || !isFolder(os.Lstat(filepath.Join(last, plan.CacheFolder))) ||
		os.Rename(filepath.Join(last, plan.CacheFolder), filepath.Join(w.root.Name(), plan.CacheFolder)) != nil {
		return nil
	}
	for _, folder := range p.Caches {
		if isFolder(w.root.Lstat(shelfOf(folder))) { // a failure costs only the cache
			_ = cmp.Or(w.root.MkdirAll(path.Dir(folder), 0o755), w.root.RemoveAll(folder), w.root.Rename(shelfOf(folder), folder))
		}
	}
	return nil
}

func isFolder(info fs.FileInfo, err error) bool { return err == nil && info.IsDir() }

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

// close deletes in the background, so that the deploy goes on.
func (w *workspace) close() {
	if w.root != nil {
		if w.keeps && w.owner != "" {
			_ = w.keepCache() // a failure costs only the cache
		}
		_ = w.root.Close()
	}
	go w.builder.bundles.DiscardSlowly(w.scratch)
}

// keepCache keeps only what is lasting. All else of the build goes with its folder.
func (w *workspace) keepCache() error {
	if !isFolder(w.root.Lstat(plan.OwnFolder)) || !isFolder(w.root.Lstat(plan.CacheFolder)) {
		return nil
	}
	kept, place := filepath.Join(w.scratch, "next"), filepath.Join(w.builder.caches, w.owner)
	if err := os.MkdirAll(filepath.Join(kept, appName, plan.CacheFolder), 0o755); err != nil {
		return err
	}
	for _, name := range lastingIn(w.root) {
		to := filepath.Join(kept, appName, name)
		if err := cmp.Or(os.MkdirAll(filepath.Dir(to), 0o755), os.Rename(filepath.Join(w.root.Name(), name), to)); err != nil {
			return err
		}
	}
	_ = os.Rename(place, filepath.Join(w.scratch, "other")) // there is one only after another build
	return os.Rename(kept, place)
}

// Sweep deletes the caches that are old or whose owner is gone, and all of them once the disk is nearly full. It is due more often than bundle.Grace.
func (b *Builder) Sweep(isGone func(owner string) bool) {
	const leastFreeBytes = 4 << 30
	b.runtimes.Sweep()
	caches, _ := os.ReadDir(b.caches)
	for _, cache := range caches {
		info, err := cache.Info()
		free, _ := statefile.FreeBytes(b.caches)
		if err != nil || time.Since(info.ModTime()) < cacheLife && free > leastFreeBytes && !isGone(cache.Name()) {
			continue
		}
		if trash, err := b.bundles.Scratch(); err == nil {
			_ = os.Rename(filepath.Join(b.caches, cache.Name()), filepath.Join(trash, "last")) // a build may have taken it
			b.bundles.DiscardSlowly(trash)
		}
	}
}
