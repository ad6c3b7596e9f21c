package host

import (
	"context"
	"errors"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/pace"
)

const firstPause, longestPause = time.Second, 30 * time.Second

// backOff spaces the starts of an app that keeps failing. Meanwhile callers get the last failure at once,
// so that nothing waits on the pause: no sleep, deploy or deadline. The zero value allows a start.
type backOff struct {
	failure error
	pause   time.Duration
	until   time.Time
}

// fail allows one more start at once, since a first failure may be chance.
func (b *backOff) fail(err error, now time.Time) {
	if b.failure != nil {
		b.pause = min(max(2*b.pause, firstPause), longestPause)
	}
	b.failure, b.until = err, now.Add(b.pause)
}

func (b *backOff) err(now time.Time) error {
	if now.Before(b.until) {
		return b.failure
	}
	return nil
}

// programError says that a program is at fault and not the platform.
type programError struct {
	error
	source string // see program
}

func (e programError) Unwrap() error { return e.error }

func (p *process) blame(err error) error {
	if err == nil {
		return nil
	}
	return programError{err, p.source}
}

func isFaultOf(name app.Part, err error) bool {
	failed, ok := errors.AsType[programError](err)
	return ok && failed.source == string(name)
}

// noteFailedStart needs mu. Only the app's own failures make a pause, but a damaged release can fail a start earlier too.
func (in *Instance) noteFailedStart(name app.Part, err error) {
	if name != app.Web || errors.Is(err, pace.ErrBusy) {
		return
	}
	if isFaultOf(app.Web, err) {
		in.parts[name].backOff.fail(err, time.Now())
	}
	in.host.reportFailedBoot(in.spec.ID, in.release)
}

func (h *Host) reportFailedBoot(id app.ID, release app.Release) {
	if h.opts.BootFailed != nil {
		go h.opts.BootFailed(id, release)
	}
}

func (in *Instance) checkFiles(ctx context.Context) {
	in.mu.Lock()
	release := in.release
	in.mu.Unlock()
	in.checkFilesOf(ctx, release)
}

func (in *Instance) checkFilesOf(ctx context.Context, release app.Release) {
	if check := in.host.opts.CheckFiles; check != nil {
		check(ctx, in.spec.ID, release)
	}
}

// Mended lets the apps that run a bundle be tried again at once.
func (h *Host) Mended(bundle string) {
	for _, found := range h.instances.Range {
		in := found.(*Instance)
		in.mu.Lock()
		runsIt := in.release.Bundle == bundle
		in.mu.Unlock()
		if runsIt {
			_ = in.refreshFiles() // the next boot tries again
			in.endBackOff()
		}
	}
}

// endBackOff follows whatever may have mended the app.
func (in *Instance) endBackOff() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.parts[app.Web].backOff = backOff{}
}
