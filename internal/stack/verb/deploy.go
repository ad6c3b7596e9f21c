package verb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/host"
	"tidewell/internal/host/service"
	"tidewell/internal/stack"
	"tidewell/internal/stack/ledger"
)

// errUndecided must not be taken for a failure that changed nothing.
var errUndecided = errors.New("the release may or may not have been recorded: `tidewell releases` tells which, once the app's replicas answer")

// DeployOptions adjusts a deploy.
type DeployOptions struct {
	// NoStart records the release without trying it: its first request boots it.
	NoStart bool
	// WakeAfter has such a release booted soon all the same, which the deploy does not wait for.
	WakeAfter bool
	// Migrate runs the release's migration command first, if it has one.
	Migrate bool
	// IsDetected says that the app's owner has not written that command.
	IsDetected bool
	// MarkAfter has a point follow the release, which an app that stays awake and writes nothing would not get.
	MarkAfter bool
	// Out gets the output of the migration and of the new version's boot. It may be nil.
	Out io.Writer
	// Recording, if set, is told of the release just before it is recorded. Its error calls the deploy off.
	Recording func(app.Release) error
}

// Deploy makes the result of edit the next release. The old version serves until
// the new one is ready, if the two can run side by side. A failure changes nothing, unless it says that it may have: once the
// release is recorded, nothing fails the deploy. For an app's first deploy, edit gets the zero Release.
func Deploy(ctx context.Context, m *stack.Manager, id app.ID, edit func(current app.Release) (app.Release, error), opts DeployOptions) (app.Release, error) {
	v, err := m.Visit(ctx, id, stack.ToDeploy)
	if err != nil {
		return app.Release{}, err
	}
	release, err := deploy(ctx, v, edit, opts)
	if err == nil {
		tell(opts.Out, Crowding(v.State()))
	}
	if err == nil && opts.WakeAfter {
		v.OweWake()
	}
	if err == nil && opts.MarkAfter {
		if await, err := v.Mark(ctx, app.AfterDeploy, ""); err == nil { // nothing fails the deploy now
			_, _ = await()
		}
	}
	v.Leave()
	if err == nil && (opts.NoStart || release.Static != "") && !v.InUse() {
		_ = v.Sleep(ctx, stack.Order{}) // or else it sleeps when it is idle
	}
	return release, err
}

func deploy(ctx context.Context, v stack.Visit, edit func(app.Release) (app.Release, error), opts DeployOptions) (app.Release, error) {
	done, err := v.BeginChange()
	if err != nil {
		return app.Release{}, err
	}
	defer done()
	current, deployed := v.State().Release()
	next, err := edit(current)
	if err != nil {
		return app.Release{}, err
	}
	next = v.SettleSchedulers(v.SettleHome(next))
	if err := cmp.Or(service.CheckPort(next), v.AcceptsRelease(next)); err != nil {
		return app.Release{}, err
	}
	if err := markBefore(ctx, v, app.BeforeDeploy, opts.Out); err != nil {
		return app.Release{}, err
	}
	next.StampAs(current.Version + 1)
	next.Untried = opts.NoStart
	if opts.NoStart || next.Static != "" {
		return next, deferRelease(ctx, v, current, next, opts)
	}
	if !deployed {
		current = next
	}
	// An app may need room to boot or migrate, so a larger limit must hold while the release is tried.
	if next.Limits.DiskBytes > current.Limits.DiskBytes {
		v.SetQuota(next.Limits.DiskBytes)
		defer func() {
			committed, _ := v.State().Release()
			v.SetQuota(committed.Limits.DiskBytes)
		}()
	}
	candidate, err := try(ctx, v, current, &next, opts)
	if err != nil {
		return app.Release{}, err
	}
	defer candidate.Abandon()
	next.HasFrontPage = candidate.HasFrontPage()
	failpoint.Hit("deploy.tried")
	if err := commitRelease(ctx, v, next, opts); err != nil {
		return app.Release{}, err
	}
	failpoint.Hit("deploy.committed")
	v.Promote(candidate)
	if endsDurability(v, next) {
		tellOfCache(opts.Out, bootAgain(ctx, v, next))
	}
	return next, nil
}

// try runs the next release's migration, and boots it. It takes out a migration that the release goes without.
func try(ctx context.Context, v stack.Visit, current app.Release, next *app.Release, opts DeployOptions) (stack.Candidate, error) {
	instance, err := v.InstanceOn(ctx, current)
	if err != nil {
		return nil, err
	}
	bundleDir, err := v.BundleDir(ctx, *next)
	if err != nil {
		return nil, err
	}
	out := v.Gated(ctx, opts.Out)
	return instance.Replace(ctx, *next, bundleDir, out, func() error {
		if !opts.Migrate || len(next.Migrate) == 0 {
			return nil
		}
		err := migrate(ctx, v, instance, host.RunSpec{Release: *next, BundleDir: bundleDir}, opts.IsDetected, out)
		if mayGoWithout(err, lastServer(v.State())) {
			next.Migrate, err = nil, nil
			tell(out, "Going on without the migration.\n")
		}
		return err
	})
}

// lastServer passes over sites, which may be maintenance pages.
func lastServer(state ledger.State) app.Release {
	for _, release := range slices.Backward(state.Releases) {
		if release.Static == "" {
			return release
		}
	}
	return app.Release{}
}

// deferRelease records a release, and retires the current version so that the next request boots it.
func deferRelease(ctx context.Context, v stack.Visit, current, next app.Release, opts DeployOptions) error {
	bundleDir, err := v.BundleDir(ctx, next)
	if err != nil {
		return err
	}
	if v.BeganWithImage(app.Web) { // it may have work to save as it stops
		instance, err := v.InstanceOn(ctx, current)
		if err == nil {
			err = instance.LeaveNoWebImage(ctx)
		}
		if err != nil {
			return err
		}
	}
	if changesCache(v, current, next) {
		return deferWithCache(ctx, v, current, next, bundleDir, opts)
	}
	if err := commitRelease(ctx, v, next, opts); err != nil {
		return err
	}
	v.SetRelease(next, bundleDir)
	return nil
}

func commitRelease(ctx context.Context, v stack.Visit, release app.Release, opts DeployOptions) error {
	if err := cmp.Or(ctx.Err(), v.Err()); err != nil {
		return stack.Unavailable(fmt.Errorf("record the release: %w", err))
	}
	if opts.Recording != nil {
		if err := opts.Recording(release); err != nil {
			return err
		}
	}
	if err := v.CommitRelease(release); err != nil {
		return learnFate(ctx, v, release, err)
	}
	return nil
}

// learnFate asks the replicas about a release that was on its way to them when the epoch ended. It returns nil if they have it.
func learnFate(ctx context.Context, v stack.Visit, release app.Release, cause error) error {
	state, final := v.Conclude(ctx, cause)
	switch {
	case hasRelease(state, release):
		return nil
	case final:
		return stack.Unavailable(fmt.Errorf("record the release: %w", cause))
	}
	return undecided(cause)
}

// undecided hides the kind of its cause, for some of which a call is repeated on another node.
func undecided(cause error) error { return fmt.Errorf("%s: %w", cause.Error(), errUndecided) }

func hasRelease(state ledger.State, release app.Release) bool {
	return slices.ContainsFunc(state.Releases, func(r app.Release) bool {
		return release.Stamp().IsOf(r) && r.Bundle == release.Bundle && r.Note == release.Note
	})
}

// Releases returns the releases that are kept, oldest first.
func Releases(ctx context.Context, m *stack.Manager, id app.ID) ([]app.Release, error) {
	state, err := m.Confirmed(ctx, id)
	return state.Releases, err
}
