package stack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/host"
	"tidewell/internal/host/service"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

// ErrDeploying means that another deploy of the app is running, or a restore.
var ErrDeploying = errors.New("another deploy of this app is running, or a restore; try again when it has ended")

// errUndecided must not be taken for a failure that changed nothing.
var errUndecided = errors.New("the release may or may not have been recorded: `tidewell releases` tells which, once the app's replicas answer")

const causeDeploy = "deploy"

// DeployOptions adjusts a deploy.
type DeployOptions struct {
	// NoStart records the release without trying it: its first request boots it.
	NoStart bool
	// Migrate runs the release's migration command first, if it has one.
	Migrate bool
	// Out gets the output of the migration and of the new version's boot. It may be nil.
	Out io.Writer
	// Recording, if set, is told of the release just before it is recorded. Its error calls the deploy off.
	Recording func(app.Release) error
}

// Deploy makes the result of edit the next release. The old version serves until
// the new one is ready. A failure changes nothing, unless it says that it may have: once the
// release is recorded, nothing fails the deploy. For an app's first deploy, edit gets the zero Release.
func (m *Manager) Deploy(ctx context.Context, id app.ID, edit func(current app.Release) (app.Release, error), opts DeployOptions) (app.Release, error) {
	s, err := m.own(ctx, Ask{ID: id, Cause: causeDeploy})
	if err != nil {
		return app.Release{}, err
	}
	release, err := s.deploy(ctx, edit, opts)
	s.leave(false)
	if err == nil && opts.NoStart && s.turnstile.read().users == 0 {
		_ = s.orderSleep(ctx, false) // or else it sleeps when it is idle
	}
	return release, err
}

func (s *session) deploy(ctx context.Context, edit func(app.Release) (app.Release, error), opts DeployOptions) (app.Release, error) {
	if !s.deploying.TryLock() {
		return app.Release{}, ErrDeploying
	}
	defer s.deploying.Unlock()
	current, deployed := s.tenure.Machine().State().Release()
	next, err := edit(current)
	if err != nil {
		return app.Release{}, err
	}
	if err := service.CheckPort(next); err != nil {
		return app.Release{}, err
	}
	next.Version, next.Created = current.Version+1, time.Now().UTC()
	if opts.NoStart {
		return next, s.deferRelease(ctx, current, next, opts)
	}
	if !deployed {
		current = next
	}
	// An app may need room to boot or migrate, so a larger limit must hold while the release is tried.
	if next.Limits.DiskBytes > current.Limits.DiskBytes {
		s.setQuota(next.Limits.DiskBytes)
		defer func() {
			committed, _ := s.tenure.Machine().State().Release()
			s.setQuota(committed.Limits.DiskBytes)
		}()
	}
	candidate, err := s.try(ctx, current, next, opts)
	if err != nil {
		return app.Release{}, err
	}
	defer candidate.Abandon()
	failpoint.Hit("deploy.tried")
	if err := s.commitRelease(ctx, next, opts); err != nil {
		return app.Release{}, err
	}
	failpoint.Hit("deploy.committed")
	candidate.Promote()
	s.pool.CloseIdle()
	return next, nil
}

// try runs the next release's migration, and boots it beside the current one.
func (s *session) try(ctx context.Context, current, next app.Release, opts DeployOptions) (*host.Candidate, error) {
	instance, err := s.instanceFor(ctx, current, false)
	if err != nil {
		return nil, err
	}
	bundleDir, err := s.manager.bundleDir(ctx, s.id, next)
	if err != nil {
		return nil, err
	}
	out := s.gated(ctx, opts.Out)
	if opts.Migrate && len(next.Migrate) > 0 {
		status, err := instance.Run(ctx, host.RunSpec{Release: next, BundleDir: bundleDir, Argv: next.Migrate, Stdout: out, Stderr: out})
		if err != nil {
			return nil, fmt.Errorf("run the release command: %w", err)
		}
		if status != 0 {
			return nil, fmt.Errorf("the release command exited with status %d; the app was not changed", status)
		}
		if err := s.flush(ctx); err != nil { // the release must not outlast the files that it needs
			return nil, unavailable(err)
		}
	}
	return instance.Replace(ctx, next, bundleDir, out)
}

// deferredRelease was recorded without being tried. An instance that starts afterwards must
// have it, also for a request that looked the release up before.
type deferredRelease struct {
	release   app.Release
	bundleDir string
}

// deferRelease records a release, and retires the current version so that the next request boots it.
func (s *session) deferRelease(ctx context.Context, current, next app.Release, opts DeployOptions) error {
	bundleDir, err := s.manager.bundleDir(ctx, s.id, next)
	if err != nil {
		return err
	}
	if !s.before.Sealed.Parts[app.Web].Image.IsZero() { // it may have work to save as it stops
		instance, err := s.instanceFor(ctx, current, false)
		if err == nil {
			err = instance.LeaveNoWebImage(ctx)
		}
		if err != nil {
			return err
		}
	}
	if err := s.commitRelease(ctx, next, opts); err != nil {
		return err
	}
	s.mu.Lock()
	instance := s.instance
	s.deferred = &deferredRelease{next, bundleDir}
	s.mu.Unlock()
	if instance != nil {
		instance.SetRelease(next, bundleDir)
		s.pool.CloseIdle()
	}
	return nil
}

func (s *session) commitRelease(ctx context.Context, release app.Release, opts DeployOptions) error {
	if err := cmp.Or(ctx.Err(), context.Cause(s.tenure.Context())); err != nil {
		return unavailable(fmt.Errorf("record the release: %w", err))
	}
	if opts.Recording != nil {
		if err := opts.Recording(release); err != nil {
			return err
		}
	}
	if err := s.tenure.Commit(ledger.Record{Kind: ledger.KindRelease, Release: release}); err != nil {
		return s.learnFate(ctx, release, err)
	}
	s.setQuota(release.Limits.DiskBytes)
	s.unwell.Store(false)
	wait.Notify(s.released)
	return nil
}

// learnFate asks the replicas about a release that was on its way to them when the epoch ended. It returns nil if they have it.
func (s *session) learnFate(ctx context.Context, release app.Release, cause error) error {
	// Only a later epoch rules out that the record is still to commit.
	s.end(cause)
	if awaitBefore(ctx, s.done, time.Now().Add(tearDownPatience)) == nil {
		if next, err := s.manager.own(ctx, Ask{ID: s.id, Cause: causeDeploy}); err == nil {
			defer next.leave(false)
		}
	}
	state, err := s.manager.confirmed(ctx, s.id)
	switch {
	case slices.ContainsFunc(state.Releases, func(r app.Release) bool {
		return r.Version == release.Version && r.Created.Unix() == release.Created.Unix() && r.Bundle == release.Bundle && r.Note == release.Note
	}):
		return nil
	case err == nil && !state.Holds(s.tenure.Epoch()):
		return unavailable(fmt.Errorf("record the release: %w", cause))
	}
	return fmt.Errorf("%w: %w", cause, errUndecided)
}

// Releases returns the releases that are kept, oldest first.
func (m *Manager) Releases(ctx context.Context, id app.ID) ([]app.Release, error) {
	state, err := m.confirmed(ctx, id)
	return state.Releases, err
}
