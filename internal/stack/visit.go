package stack

import (
	"context"
	"io"

	"tidewell/internal/app"
	"tidewell/internal/format"
	"tidewell/internal/stack/home"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/store/volume"
)

// ErrDeploying means that another deploy of the app is running, or a restore.
var ErrDeploying = life.ErrExcluded

// Purpose is what a visit is for. Status shows it as the cause of a wake.
type Purpose string

// The purposes of visits. ToRun is for commands, backups and restores.
const (
	ToDeploy  Purpose = "deploy"
	ToRun     Purpose = "run"
	ToMove    Purpose = "move"
	ToRenew   Purpose = "renewal"
	ToDestroy Purpose = "destroy"
	ToRewind  Purpose = "rewind"
	ToFork    Purpose = "fork"

	ToKeepHistory Purpose = "history"
	ToRunSchedule Purpose = "schedule"
)

// Visit keeps a stack on this node, and awake, for an operator's verb. It belongs to one epoch.
type Visit struct{ user *visitor }

// Visit enters the stack, taking it over if its home is gone. It fails with *Elsewhere if its home is another node.
func (m *Manager) Visit(ctx context.Context, id app.ID, purpose Purpose) (v Visit, err error) {
	answer, err := m.search(ctx, Ask{ID: id, Cause: string(purpose)}, home.Enter, func(ask Ask, epoch uint64) (got reply, err error) {
		v.user, got, err = m.enter(ctx, ask, epoch)
		return got, err
	})
	if err == nil && v.user == nil {
		err = &Elsewhere{answer.Node}
	} else if err == nil && HeedsSuspension(ctx) && v.State().Suspended != 0 {
		v.LeaveAsFound(ctx)
		return Visit{}, ErrSuspended
	}
	return v, err
}

// IsVacating reports whether the stack is about to be saved on an order, which may end a visit that begins now.
func (m *Manager) IsVacating(id app.ID) bool {
	s := m.session(id)
	return s != nil && s.view().Phase == life.Vacating
}

// Leave must be called once.
func (v Visit) Leave() {
	v.user.noteUse()
	v.user.leave(life.Left{})
}

// BeginChange keeps other deploys and restores out until done is called. It fails with ErrDeploying.
func (v Visit) BeginChange() (done func(), _ error) {
	for {
		y := v.user.yielder.Load()
		if y != nil {
			y.cancel()
			<-y.done
		}
		if err := v.user.become(life.Change); err == nil {
			return v.endChange, nil
		} else if y == nil && v.user.yielder.Load() == nil {
			return nil, err
		}
	}
}

func (v Visit) endChange() { _ = v.user.become(life.Command) }

// Context ends once the verb's time is up because the stack has to leave, or with the epoch.
func (v Visit) Context() context.Context { return v.user.ctx }

// State returns what the stack's log holds on its owner.
func (v Visit) State() ledger.State { return v.user.State() }

// Err says why the epoch is over, if this node knows that it is.
func (v Visit) Err() error { return context.Cause(v.user.Tenure().Context()) }

// Confirm returns nil once a quorum has confirmed the epoch.
func (v Visit) Confirm(ctx context.Context) error { return v.user.Tenure().Confirm(ctx) }

// Instance returns the stack's instance and its current release.
func (v Visit) Instance(ctx context.Context) (Instance, app.Release, error) {
	if err := v.user.AwaitClaim(ctx); err != nil {
		return nil, app.Release{}, Unavailable(err)
	}
	current, ok := v.State().Release()
	if !ok {
		return nil, current, ErrNoRelease
	}
	instance, err := v.InstanceOn(ctx, current)
	return instance, current, err
}

// Running returns the stack's instance, or nil if nothing has been started.
func (v Visit) Running() Instance { return v.user.Running() }

// InstanceOn returns the stack's instance, starting it on the given release if there is none.
func (v Visit) InstanceOn(ctx context.Context, release app.Release) (Instance, error) {
	if v.State().Suspended != 0 {
		return nil, ErrSuspended
	}
	return v.instanceOn(ctx, release)
}

// LeaveImages wakes the parts that sleep, so that the next sleep can stop them. Of a suspended stack it wakes only the servers.
func (v Visit) LeaveImages(ctx context.Context) error {
	current, ok := v.State().Release()
	if !ok {
		return ErrNoRelease
	}
	instance, err := v.instanceOn(ctx, current)
	if err != nil {
		return err
	}
	return LeaveImages(ctx, instance, app.Parts)
}

func (v Visit) instanceOn(ctx context.Context, release app.Release) (Instance, error) {
	instance, err := v.user.InstanceFor(ctx, release, false)
	if v.user.ctx.Err() != nil { // afterwards, since the dismissal may have found no instance to keep guests out of
		return nil, Unavailable(context.Cause(v.user.ctx))
	}
	return instance, err
}

// BundleDir returns the folder with a release's files, which it may have to fetch.
func (v Visit) BundleDir(ctx context.Context, release app.Release) (string, error) {
	return v.user.manager.bundleDir(ctx, v.user.ID, release)
}

// Volume returns what is committed of a part's files.
func (v Visit) Volume(part app.Part) (*volume.Store, error) {
	return v.user.Tenure().Machine().Volume(part)
}

// VolumeLog takes batches of the current format, for a volume that is not mounted.
func (v Visit) VolumeLog(part app.Part) (volume.Log, error) {
	return v.user.Tenure().VolumeLog(part), v.user.Tenure().Level().Require(format.Five, "copying a volume")
}

// Flush returns once all that the parts have written is committed.
func (v Visit) Flush(ctx context.Context) error { return v.user.Flush(ctx) }

// SetQuota changes the limit of every volume.
func (v Visit) SetQuota(bytes int64) { v.user.SetQuota(bytes) }

// SetStage gives a volume room for a restore, or with nil takes that back.
func (v Visit) SetStage(part app.Part, stage *volume.Stage) { v.user.SetStage(part, stage) }

// MoveAll is that of the app's volume, which some program of this epoch has used.
func (v Visit) MoveAll(from, to string) error { return v.user.MoveAll(from, to) }

// SetTimes dates a file of the app's, which some program of this epoch has written.
func (v Visit) SetTimes(path string, times volume.Times) error {
	return v.user.SetTimes(path, times)
}

// Gated returns a writer that passes output to w only once the epoch is confirmed.
func (v Visit) Gated(ctx context.Context, w io.Writer) io.Writer {
	if w == nil {
		return io.Discard
	}
	return gatedWriter{w, func() error { return v.user.Confirm(ctx, nil) }}
}

type gatedWriter struct {
	w    io.Writer
	gate func() error
}

func (g gatedWriter) Write(p []byte) (int, error) {
	if err := g.gate(); err != nil {
		return 0, err
	}
	return g.w.Write(p)
}
