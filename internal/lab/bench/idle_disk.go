package bench

import (
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewell/examples"
	"tidewell/internal/front/client"
	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/realapp"
)

//go:embed idle_app.js
var idleApp []byte

const mostIdleApps = 12

// idleDisk measures how much the nodes' folders grow with each sleeping app, logs and second copies included.
func (r *run) idleDisk(ctx context.Context) error {
	if len(r.local) != len(r.nodes) {
		return errors.New("this scenario measures every node's folder, so they must all be on this machine")
	}
	isCode := func(name string) bool { return name == "releases" }
	otherCodeBytes, err := r.nodeFoldersBytes(isCode)
	if err != nil {
		return err
	}
	code, err := r.uploadIdleApp(ctx)
	if err != nil {
		return err
	}
	for _, kind := range []struct{ name, path string }{{"nothing stored", "/"}, {"one small table", "/table"}} {
		add := func(count int) ([]*stack, int64, error) {
			return r.addIdleApps(ctx, code, count, kind.name, kind.path)
		}
		first, before, err := add(len(r.nodes)) // these bring what a node keeps only once
		if err != nil {
			return err
		}
		more, after, err := add(min(r.Sleepers, mostIdleApps))
		if err != nil {
			return err
		}
		var images []string
		for _, s := range more {
			for _, dir := range r.local {
				images = append(images, machine.ImageDir(dir, s.id))
			}
		}
		imageBytes, err := machine.DiskBytes(images...)
		r.report.AddFigure("idle, "+kind.name+": an app's disk on all nodes", "MiB", float64(after-before)/float64(len(more)<<20))
		r.report.AddFigure("idle, "+kind.name+": its images", "MiB", float64(imageBytes)/float64(len(more)<<20))
		if err := errors.Join(err, r.destroy(ctx, append(first, more...))); err != nil {
			return err
		}
	}
	codeBytes, err := r.nodeFoldersBytes(isCode)
	r.report.AddFigure("idle: the code that those apps share, on all nodes", "MiB", float64(codeBytes-otherCodeBytes)/(1<<20))
	return err
}

func (r *run) uploadIdleApp(ctx context.Context) (*client.Code, error) {
	dir, err := os.MkdirTemp(r.Dir, "app")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if err := errors.Join(examples.UnpackHello(ctx, dir), os.WriteFile(filepath.Join(dir, "server.js"), idleApp, 0o644)); err != nil {
		return nil, err
	}
	return r.uploadFolder(ctx, dir)
}

// addIdleApps deploys apps, asks each for a path, and puts it to sleep. It returns what the nodes' folders then take.
func (r *run) addIdleApps(ctx context.Context, code *client.Code, count int, kind, path string) (apps []*stack, diskBytes int64, err error) {
	for i := range count {
		r.progress("idle, %s: app %d of %d", kind, i+1, count)
		s := &stack{name: "idle-" + strings.ToLower(rand.Text()[:8])}
		change := client.Change{Code: code, Idle: new(neverIdle), Home: r.nodes[i%len(r.nodes)].Name}
		if _, err := r.api.Deploy(ctx, s.name, change, io.Discard); err != nil {
			return nil, 0, fmt.Errorf("deploy %s: %w", s.name, err)
		}
		if err := r.locate(ctx, s); err != nil {
			return nil, 0, err
		}
		began := time.Now()
		if _, err := r.ask(ctx, s, realapp.Request{Method: "GET", Path: path}); err != nil {
			return nil, 0, err
		}
		r.report.AddFigure("idle, "+kind+": the first request", "ms", milliseconds(time.Since(began)))
		if err := r.seal(ctx, s); err != nil {
			return nil, 0, err
		}
		apps = append(apps, s)
	}
	if err := each(ctx, apps, len(apps), r.settle); err != nil {
		return nil, 0, err
	}
	// A node copies the system's programs there once, for all its apps, and takes its time.
	diskBytes, err = r.nodeFoldersBytes(func(name string) bool { return name != "kept" })
	return apps, diskBytes, err
}

func (r *run) nodeFoldersBytes(counts func(name string) bool) (int64, error) {
	var paths []string
	for _, dir := range r.local {
		entries, err := os.ReadDir(dir)
		if err != nil {
			return 0, err
		}
		for _, entry := range entries {
			if counts(entry.Name()) {
				paths = append(paths, filepath.Join(dir, entry.Name()))
			}
		}
	}
	return machine.DiskBytes(paths...)
}
