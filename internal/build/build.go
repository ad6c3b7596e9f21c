// Package build turns an uploaded folder into the files of a release, by a plan. A build is a job of the
// node that has the upload. It never enters the app's stack, so the app may sleep or move meanwhile.
package build

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewell/internal/app"
	"tidewell/internal/build/plan"
	"tidewell/internal/build/runtimes"
	"tidewell/internal/host"
	"tidewell/internal/stack/bundle"
)

const (
	coresPerBuild = 4
	// leastMemoryBytes is for builds of apps that need less to run, as most do.
	leastMemoryBytes = 4 << 30
)

// Config is the flags of `tidewell node` that concern builds.
type Config struct {
	RuntimeSource string            `placeholder:"DIR|URL" help:"Take Node, Python, Ruby and Go from this folder of archives with a SHA256SUMS, not from their makers."`
	BuildEnv      map[string]string `mapsep:"none" placeholder:"KEY=VALUE" help:"A variable for every build, such as the address of a package registry. Tenants can read it."`
	BuildTimeout  time.Duration     `default:"30m" help:"How long a build may take."`
}

// Builder runs one node's builds.
type Builder struct {
	config   Config
	host     *host.Host
	bundles  *bundle.Store
	runtimes *runtimes.Store
	// caches has the folder of each app's last build, by Job.Owner.
	caches string
	turns  *semaphore.Weighted
}

// New returns a builder that uses builds/ and runtimes/ in the node's folder.
func New(dir string, config Config, h *host.Host, bundles *bundle.Store) (_ *Builder, err error) {
	b := &Builder{config: config, host: h, bundles: bundles, caches: filepath.Join(dir, "builds")}
	b.turns = semaphore.NewWeighted(int64(max(2, runtime.NumCPU()/coresPerBuild)))
	b.runtimes, err = runtimes.Open(filepath.Join(dir, "runtimes"), config.RuntimeSource, bundles)
	return b, errors.Join(err, os.MkdirAll(b.caches, 0o700))
}

// Job is one build.
type Job struct {
	App string
	// Owner tells the app from all others, also from earlier ones of its name. Its builds share a cache. It is empty if the app is yet to be made.
	Owner string
	// OwnerOfFiles, if set, names the cache of such a build by the bundle that it has made. Earlier is the bundle of the app's current release.
	OwnerOfFiles func(bundle string) string
	Earlier      string
	// Release has the source as its Bundle, and the app's variables and limits.
	Release app.Release
	Plan    plan.Plan
	// After is the bundle of the app's current release, if the new one may borrow from it.
	After string
	// HeldBytes is what the app's other releases take.
	HeldBytes int64
	Output    io.Writer
}

// Failure is an error that the app's files or settings have caused.
type Failure struct{ error }

func (f Failure) Unwrap() error { return f.error }

// Run returns the digest of the bundle that it has made.
func (b *Builder) Run(ctx context.Context, job Job) (digest string, err error) {
	defer b.bundles.Hold(job.Release.Bundle)()
	if !b.turns.TryAcquire(1) {
		fmt.Fprintln(job.Output, "Waiting for other builds to end")
		if err := b.turns.Acquire(ctx, 1); err != nil {
			return "", err
		}
	}
	defer b.turns.Release(1)
	limit := b.config.BuildTimeout
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if digest, err = b.run(ctx, job); err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return "", Failure{fmt.Errorf("the build passed the node's limit of %v and was killed", limit)}
	}
	return digest, err
}

func (b *Builder) run(ctx context.Context, job Job) (digest string, err error) {
	provided, err := b.provide(ctx, job)
	if err != nil {
		return "", Failure{err}
	}
	spec := b.specOf(job, provided)
	w, err := b.prepare(ctx, job)
	if err != nil {
		return "", err
	}
	defer w.close()
	spec.Dir = w.root.Name()
	if err := b.runSteps(ctx, job.Plan.Steps, spec, w); err != nil {
		return "", Failure{err}
	}
	if digest, err = b.store(ctx, job, w, provided); err == nil && w.owner == "" && job.OwnerOfFiles != nil {
		w.owner = job.OwnerOfFiles(digest)
	}
	return digest, err
}

func (b *Builder) provide(ctx context.Context, job Job) (map[plan.Runtime]runtimes.Runtime, error) {
	provided := map[plan.Runtime]runtimes.Runtime{}
	for _, want := range job.Plan.Runtimes {
		got, err := b.runtimes.Provide(ctx, want, job.Output)
		if err != nil {
			return nil, err
		}
		line := fmt.Sprint("Using ", want.Name, " ", got.Version)
		if got.Bundle == "" {
			line += ", the node's own"
		}
		if provided[want] = got; want.Want != "" {
			line += fmt.Sprintf(" (%s asks for %s)", want.AskedIn, want.Want)
		}
		fmt.Fprintln(job.Output, line)
	}
	return provided, nil
}

func (b *Builder) specOf(job Job, provided map[plan.Runtime]runtimes.Runtime) host.BuildSpec {
	release := app.Release{Env: job.Release.Env, Limits: job.Release.Limits, Off: job.Release.Off, Path: job.Plan.Path, ImageEnv: map[string]string{}}
	release.Limits.MemoryBytes = max(release.Limits.MemoryBytes, leastMemoryBytes)
	for _, env := range []map[string]string{job.Release.ImageEnv, job.Plan.Env, b.config.BuildEnv} {
		maps.Copy(release.ImageEnv, env)
	}
	spec := host.BuildSpec{ID: app.ID(job.App + ".build"), Release: release, Shown: map[string]string{}, Output: job.Output}
	for want, got := range provided {
		if dir, isBundle := b.bundles.Dir(got.Bundle); isBundle {
			spec.Shown[want.Folder()] = dir
		}
	}
	return spec
}

func (b *Builder) runSteps(ctx context.Context, steps []plan.Step, spec host.BuildSpec, w *workspace) error {
	if spec.Release.IsOff(app.CallingOut) {
		fmt.Fprintln(spec.Output, offlineNotice)
	}
	for _, step := range steps {
		if step.When == plan.IfReused {
			continue
		}
		if spec.Argv = step.Argv; spec.Argv == nil {
			spec.Argv = []string{"/bin/sh", "-c", step.Command}
		}
		fmt.Fprintf(spec.Output, "--> %s: %s\n", step.Title, spec.Argv[len(spec.Argv)-1])
		began := time.Now()
		var printed stepOutput
		err := b.host.Build(ctx, printed.follow(confine(spec, step)))
		if errors.Is(err, host.ErrBuildExited) {
			w.keeps = true
			return fmt.Errorf("%s: %w: %s%s", step.Title, err, adviceFor(spec, printed.fitAdvice(step)), printed.adviser.AfterError())
		} else if err != nil {
			return fmt.Errorf("%s: %w", step.Title, err)
		}
		fmt.Fprintf(spec.Output, "    took %v\n", time.Since(began).Round(100*time.Millisecond))
	}
	w.keeps = true
	return nil
}

func (b *Builder) store(ctx context.Context, job Job, w *workspace, provided map[plan.Runtime]runtimes.Runtime) (string, error) {
	tree := bundle.Tree{Root: w.root, Exclude: []string{"/" + plan.CacheFolder}, Parts: map[string]string{}, After: job.After}
	if err := w.finish(job.Plan); err != nil {
		return "", Failure{err}
	}
	if len(job.Plan.Publish) > 0 {
		folder, err := w.siteFolder(job.Plan.Publish)
		if err != nil {
			return "", Failure{err}
		}
		site, err := bringLinked(ctx, w.root, folder, job.Output)
		if err != nil {
			return "", Failure{err}
		}
		defer site.Close()
		tree.Root, tree.Exclude = site, []string{"/" + plan.OwnFolder}
		return b.bundles.ReceiveTree(ctx, tree, job.HeldBytes)
	}
	tree.PartsExclude = []string{"/include/node", "/share/doc", "/share/man", "/share/ri"} // each folder takes a block in each release
	for want, got := range provided {
		if tree.Exclude = append(tree.Exclude, "/"+want.Folder()); got.Bundle != "" && !want.BuildOnly {
			tree.Parts[want.Folder()] = got.Bundle
		}
	}
	return b.bundles.ReceiveTree(ctx, tree, job.HeldBytes)
}
